# RECORD6-F1 and F2: lost calls repeated after a late or an empty search

A model tester of the fix of [OPS5-F3 and F4](OPS5-F3-F4-unsearched-lost-calls.md) found both. Each time, 24 of 24 recorded calls were sent again under new ids.

## F2: an empty mount point counted as a complete search (fixed)

**Cause.** The listing of call records was empty, so the search stored its completion, and `enable-calls` said that the keys stay paused.

**Fix.** The listing fails unless the archive has a timeline from before the recovery. The search then repeats each second, and `enable-calls` names the partition until it has succeeded.

**Cost.** One more listing. A cluster that recovers before its first upload, or into a new archive, gets that notice too, which is true.

**Test.** `RecoveredCallTest.emptyMountPointReportsTheUnfinishedSearch`.

## F1: a key that is paused late still sends its repeated call (open)

**Cause.** A partition serves while its search fails, or after 10 s of a slow one. A resent event or an overdue timer then commits a new intent. The pause stops only later handlers, and `ServiceQueue.isSendable` does not know it.

No option was built:

| option | what it needs |
| --- | --- |
| Hold the calls of a key with `KeyRow.hasLostCalls()` | The queue has no access to rows, so each loaded and evicted call needs a flag that `key retry` clears |
| Stop those calls, as an operator can | The operator must then resolve calls that were never sent |
| Serve nothing until the search ends | An outage of the store would keep a recovered cluster down |

**Test.** `RecoveredCallTest.keyThatALateSearchPausesSendsNoRepeatedCall` is expected to fail.
