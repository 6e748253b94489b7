# ARCHIVE-F3: retained direct buffers stopped nodes

**Found.** By the review of the unlanded work. Beside large HTTP events, a handler that retained direct buffers stopped a
node in two of three runs.

**Cause.** The guard watched only the heap. The handler used up the JVM's direct memory, and a network thread got the
`OutOfMemoryError`.

**Fix.** The rewriter sends `ByteBuffer.allocateDirect` and `Arena.ofAuto`, also as method references, to
`DirectMemoryLimit`. It refuses what would exceed three quarters of the JVM's limit, after two collections. Other arenas
do not count towards that limit. Calls through reflection are not covered.

**Test.** `ContainmentTest`: three cases of retention, of which two lost a majority before, and
`unreachableDirectMemoryDoesNotCountTowardsTheLimit`. Real nodes also passed with heaps of 400 MiB and 1 GiB, and with
buffers of 4 KiB.

**Cost.** An application that needed the last quarter must raise `-XX:MaxDirectMemorySize`. Its direct allocations are
serialized, and a refusal takes a second.
