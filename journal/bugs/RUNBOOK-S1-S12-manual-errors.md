# RUNBOOK-S1 to S12: the manual's signs and actions differed from the product

- **Found by** the independent audit of the runbook, who followed each row on real nodes.
- **Cause:** the rows omitted preconditions and last steps. No test executes them.
- **Fix:** the text of `docs/operations.md`, `docs/cluster.md` and `docs/security.md`. No code changed, so there is no new test.

| id | observed | confirmed by |
| --- | --- | --- |
| S1 | A node that only its peers cannot reach is shown as waiting | `StatusCommand.createNodeRow`; the command asks each node directly |
| S2, S3 | `node remove` and `node drain` are refused without a spare node | `Controller` refuses the drain |
| S4 | A key stays paused after `key purge-inbox` | `docs/cli.md` lists the pause as kept |
| S5 | `subscription delete` is refused for a declared subscription | `DeletionGuard` |
| S6 | One wrong clock has no sign | A majority's clocks set the time, and no wait reason names a clock |
| S7 | The partitions of the control group's stopped nodes stop too | They need a majority of their own |
| S8 | A node with its original directory exits, although its partition has moved | `HistoryGuard.hasMissedRecovery` exempts only copies |
| S9 | Repeating the same recovery recovers nothing, or the discarded history | `ForcedRecovery` changes only the node on which it runs |
| S10 | A recovery fences a consumer that has lost nothing | `Subscriptions.getClaimedOutput` |
| S11 | The rotation gave no command that creates an authority | The audit rotated to the `authority/` of a second `init` |
| S12 | `dockslip_circuit_open` was 0 after 340 failures | `ServiceLimiter.isCircuitOpen` |

S12 breaks no promise. Since `3f50a6f`, `docs/observability.md` defines the metric as 1 after `maxConcurrency` consecutive failures, and the audit's
service had the default of 1,024.
