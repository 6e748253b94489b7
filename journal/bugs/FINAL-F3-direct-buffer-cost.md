# FINAL-F3: short-lived direct buffers became slower

**Found.** By the independent audit of the containment fixes. Handlers that allocate and drop direct buffers finished 2,102 runs,
against 8,067 on `3f50a6f` beside them. There was no control without such buffers.

**Cause.** Probably the check of [ARCHIVE-F3](ARCHIVE-F3-direct-memory.md). It was not profiled.

**Decision.** This is kept as that fix's cost, and has no test: no result is wrong, and without the fix one handler stops a node.
