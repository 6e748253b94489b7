# RACES-F3 and RACES-F7: fatal errors were ignored during SIGTERM

**Found by** the independent audit of races.

**Symptom.** While a stopping leader waited for a call, a corrupt block's exception reached 18 handlers. Nine caught
it and committed a wrong reply. A failed fsync in that time logged nothing, and the node exited with 143.

**Cause.** The fatal error handler returned from the start of a shutdown on, although the node still led.

**Fix.** Every fatal error halts the JVM until the node's engines are closed. After that nothing can commit, and
remaining tasks fail on closed resources, so only a failure of the state store, or of closing the log, still halts it.

**Test.** `ShutdownFailureTest`.

**Cost.** A node that fails during its handover does not finish it, so its calls in flight are repeated.
