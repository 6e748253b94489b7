# ARCHIVE-F2: `abort()` in native code stopped a majority

**Found.** By the review of the unlanded work. One event whose handler reached `abort()` stopped two of three nodes.
Failed C assertions, uncaught C++ exceptions and glibc's heap checks all end there.

**Cause.** A native crash is attributed through HotSpot's crash report, and HotSpot writes none for SIGABRT.

**Fix.** `AbortHandler` installs an unmapped address as a one-time handler of SIGABRT. The aborting thread gets a SIGSEGV
there, which is reported as usual. Java code cannot run in a signal handler, and the project has no native code of its own.

**Test.** `ContainmentTest`, `ABORT_IN_NATIVE_CODE`, in a handler and in a service function. The handler's case lost two
nodes before.

**Wrong guess: that the process always ends a second later.** glibc detects a double `free` while it holds an arena's lock,
and a step of the report then blocks in `malloc`. The process lived for 31 s. With `-XX:ErrorLogTimeout=5`, HotSpot skips
that step after about 5 s. Threads of the node that share the arena block too, so the quarantine can still be lost
([K3](K3-several-nodes.md)). That depends on the threads' arenas, and therefore has no test.

**Cost.** Linking the call took 0.13 s in a JVM of its own, on busy cores. An abort in the node's own libraries also ends
the process 1 to 6 s later than before. Only glibc has `sysv_signal`; elsewhere nothing changes.
