# CALLS-F4: timers waited behind the slow runs of other keys

**Found by** the independent audit of calls.

**Symptom.** Behind 500 runs of 40 ms, timers of idle keys of the same type ran 10 s late.

**Cause.** All runs of a slow key type shared one queue in order of arrival.

**Fix.** A run knows when its key's first timer is due. From then on it is among those that get seven of eight turns
(`WaitingRuns`). Such runs may also use 256 threads beyond the 1,024 that blocked runs can hold.

**Test.** `IsolatedPoolTest`.

**Cost.** A storm of slow timers leaves slow inputs an eighth of the pool. Up to 256 more threads.
