# OVERLOAD-F9: a handler that waited in a native library did not time out

Found by the independent overload audit; a regression from the fix of APP-F5. A loop around `usleep` still ran
after 45 s, with a timeout of 3 s.

**Cause.** The JVM reports native code as runnable. `RunClock` knew only the JDK's I/O as blocking, and took the
rest for a wait for a core, unless the thread used no CPU time for 5 s.

**Fix.** For a thread in native code, `KernelThread` reads the kernel's state from procfs. Counting all native code
as blocked would bring APP-F5 back for handlers that compress.

**Test.** `RunClockTest.threadThatPollsInANativeLibraryIsChargedAllTime` and
`threadThatComputesInANativeLibraryIsNotBlocked`.

**Cost and limits.** One file read per sample of a thread that has run. Without procfs, all time in native code
counts towards the timeout, as in the last release.
