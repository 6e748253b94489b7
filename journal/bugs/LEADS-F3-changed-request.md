# LEADS-F3: a changed request passed for the journaled one

**Found by** the independent audit of leads. A new jar added a private field to one request and reversed a
`LinkedHashSet` in another. 20 of 20 open invocations committed, and `replay` exited with 0.

**Cause.** Every journal was also compared in the form of format 1, which omits private fields and sorts every
set and map.

**Fix.** That comparison applies in full only if the application version that journaled the call is running.
For other or unversioned code, the journal must hold every property of the request, in its declared order. The
bytes cannot tell which format wrote them, so such a request that format 1 journaled now pauses its key under
other or unversioned code.

**Test.** `EarlierRequestTest`, and `DefaultCodecTest.anotherDeclaredOrderPausesTheKey`.
