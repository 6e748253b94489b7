# CONN-F6: forked Python workers read each other's responses

**Symptom.** In a model tester's process pool, 83 to 93 of 120 submissions returned another process's outcome and reply.

**Cause.** The connection was in a `threading.local`, which a forked child inherits.

**Fix.** The connection is stored with its process id, and a child closes its copy. Closing a descriptor sends nothing, also under TLS, so the parent's connection stays usable. `os.register_at_fork` was rejected, because servers that fork from C do not always run those hooks.

**Test.** `test_forked_worker_has_its_own_connection` in `clients/python/tests/test_transport.py`. It compares the ports, so it does not depend on the race.
