# Auditing rows in the simulator

**Problem.** The checkers see only what clients see. A counter that drifts, as in [KEYS-F11](bugs/KEYS-F6-F11-splits-of-earlier-formats.md), or an index row that a split or an erasure leaves behind, shows much later or never.

**Choice.** `RowAudit` reads a checkpoint, which is a consistent state on leaders and followers, and needs no hook in the engine. It recounts the backlog and the paused keys. It compares the indexes of paused, runnable and timed keys,
the key index, the inboxes and the references to calls with their rows. It runs in every simulated cluster, so the scenarios of erasures, purges and restores get it too. A child before its activation, and a parent during its cleanup, have only their counters checked.

| option | result |
| --- | --- |
| Once, at the end of a run | Rejected: inboxes, calls and pauses have drained by then |
| Nearly every checkpoint | 277,388 audits in seeds 1 to 200, without a violation. Each reads all rows, which is too much for CI |
| **10 rows per checkpoint on average** | Chosen. A wrong counter or a stray row stays wrong, so a later audit finds it |

The audit found no new bug. It does not check the attribute values in the key index, the streams' blocks, or rows of formats 1 to 3, which the simulator never writes.
