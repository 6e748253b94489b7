# Whole-cluster simulation

## Problem

The promises depend on windows of a few milliseconds: between a handler run and its commit, between
an intent and its call, between a write and its fsync. Tests with real processes reach few of those
windows per minute and cannot repeat a failure. The goal was 100,000 reproducible runs of the
production code, so a run could cost 0.1 to 0.3 s of CPU. It costs 0.11 s over 10,000 seeds.

## Decisions

**The network is TCP, not a bag of messages.** Dropping, duplicating and reordering single messages
is simpler, but no connection does that, and it hides what connections do: lose a suffix, stay
half-open, and deliver after their replacement. Duplicates and reordering come from the production
code's own resending. In 10,000 seeds, 369,199 frames were lost and 678,532 arrived after their
sender had closed.

**Checkers see only what users see.** Reading the replicas' logs would give the committed history
directly, but would tie the checkers to the record format and would not test delivery. Each
invocation instead emits a report, and a model of plain maps replays the reports. The price: a run
whose consumer cannot finish has no complete history, and reports only `Progress` or `NoFatalError`.

**Scripts derive from input ids.** An input that a step causes has its parent's id plus the step's
index. A call therefore has a name that is independent of its call id, which is what "one id per
call" needs. Services answer every attempt differently and later requests hash earlier results, so
an unjournaled result shows up as a second body.

**Bugs are injected by rewriting bytecode.** Lying interfaces reach only disks and clocks, not the
order of an intent and its call. All mutations are compiled into one copy of the classes behind a
run-time switch, so the JIT compiler warms up once.

## Detection rates shaped the faults

The first version passed 1,000 seeds, which said little until mutations showed what it would miss.

| Injected bug | Seeds that detected it | Change | Afterwards |
| --- | --- | --- | --- |
| Position gap accepted | 0 of 100 | events of 66 KB: a producer pipelines only above 64 KiB, so it never had two batches in flight | 6 of 300 |
| Consumer fence removed | 1 of 100 | slow transactions, and a quarter of the faults last 2 s or more | 20 of 300 |
| Damaged disk votes | 6 of 300 | a fault that empties a disk while one peer lags and the others are down | 9 of 100 |

Discarded runs rose from 0.74 to 1.68 per seed with these changes and with faults that are timed to
handler runs; the changes were not measured separately. The weakest detection left is `BoundedLog`,
1 seed in 100, because its slack of 2 MiB exceeds what most runs write.

The bugs that it found are listed in [bugs](bugs.md).

## Wrong guesses

- Skipping the fsync does not model "acknowledgement before fsync". The log then finds itself corrupt
  after a power loss, the nodes refuse to vote, and only `Progress` fails. The mutation that loses
  acknowledged inputs makes Raft count written entries as durable.
- Most bugs that lose committed entries trip a node's own invariant checks before a client can see
  the loss. Those mutations expect `NoFatalError`.
- The simulator had three false alarms of its own. It took a rolled-back node for recovered after a
  restart that preceded the durable start of its recovery, and damaged a second disk (1 of 9,000
  seeds). Its producer retried a full buffer only on an outcome, although the buffer may release
  bytes later (1 of 10,000). It counted the planned handover to a preferred leader as a needless
  election (4 of about 10,000).
- A profile was flat: no method had more than 5% of the samples, so nothing was optimized.
