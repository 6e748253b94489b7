# Failing seeds after the last fixes

Seeds 1,300,001 to 1,340,000 of `e8d22d81` had 17 failures. None lost or repeated anything. The table has the seven of the first 20,000, whose two kinds were not traced to their end.

| seeds | checker | observation | probable cause |
| --- | --- | --- | --- |
| 1303308, 1305068, 1306027 | `TimersTimely` | A timer was 5.0 to 6.1 s late, without an election. In the two that we counted, the cluster ran under 60 handlers per second, and was over 4 s behind its producers | K1 |
| 1307896, 1307902, 1310045, 1315724 | `FailuresHaveCause` | A call reached its deadline early, and paused its key. Each run had clock jumps | K10 |

Two later seeds were of other kinds:

- 1325846 was [SIM-F1](bugs/SIM-F1-removed-controller.md).
- 1322350 paused a key for a handler timeout that the simulator had not recorded. The run had in fact been detached for 94 ms, with a timeout of 50 ms. Its result arrived just
  before the leader's check, and the simulator records only runs that it has not yet completed. So the pause was right. The checker is unchanged.

Of the seeds 1,400,001 to 1,406,000 of `9e8e7b9a`, only 1402132 failed. Two calls reached their deadline early in a run with four clock jumps, as in the table's second row.

## Seeds 2,000,001 to 2,003,000 of `8f080797`

Eight failed, and none lost or repeated anything. A seed costs 1.0 s of CPU time, with a flat profile: no method of the simulator or the product has 1% of it.
Each failure was traced, with prints of the timers' and the admission's decisions, and each fix was applied to that commit to repeat the seed.

| seeds | checker | cause | outcome |
| --- | --- | --- | --- |
| 2001523, 2001725 | `TimersTimely` | The queue of input was 12 s long. An outbox repeats its batch every 0.5 s, and a timer waited for each queued copy of an input that its key had already run | Fixed: a lookup skips duplicates. Both seeds pass |
| 2009 of `931b83a9` | `TimersTimely` | Two clients died 3 s apart. The timer shared a page with one that was due 2 s later, and so also waited for the second client | Fixed: released hints get a page of their own. Shown by a scripted test |
| 2002852 | `Progress` | Three logs were slow together. One then stayed idle and kept its samples for 3 s, while its peers replaced theirs, so it handed its partition over | Fixed: a hold needs a recent sample. Shown by a scripted test |
| 2000607, 2001175 | `Progress` | Segments of 4 KiB saturated one node's log, with syncs of 250 and 350 ms against its peers' 8 to 91 ms. The handover is the documented rule | The checker was wrong. It now allows that if the simulator has itself measured a sync of 100 ms. Both seeds pass |
| 2001080 | `FailuresHaveCause` | A delayed retry ran another version after a refusal, as documented. The checker allowed that only if the refused call was the one that diverged | The checker was wrong. It now allows any call of that script. The seed passes |
| 2000630 | `TimersTimely` | One batch took 7 s to admit. Its client reported the key as buffered until the answer, although that key's input had run 6 s earlier | Open, under K1. The report would need positions |
| 2001233 | `TimersTimely` | A handover made a due timer part of the backlog, which gets a ninth of a log that ran under 10 handlers per second. It waited 11 s | Open, under K1. The backlog is a documented limit, and the checker was not loosened for it |

Every late timer but that of seed 2009 had large payloads, entries of 256 bytes and fsyncs of up to 30 ms.

**Wrong guesses.** That the timers of the first row waited for new messages, which would have needed an exemption in the checker. That all three `Progress` seeds had one cause:
the exemption's own measurement refused 2002852, and so found the bug.

A change of the elections' timing made two recovery runs fail. Seed 35 showed that the refusal to replace a parent's old copy was too wide: a founder that lacks the child
proves that its parent predates the split. In seed 185 an automatic split started between the plan and its application, so the command rightly asked to be repeated.

## Seeds 2,020,001 to 2,022,500 of `81924922`

That commit has the fixes above. Two seeds failed, both in `TimersTimely`, with timers up to 7.7 s late on a log that ran about 10 handlers per second.

| seed | observation | class |
| --- | --- | --- |
| 2021945 | The timers waited for inputs that a client reported as buffered. The batch was not traced | Probably that of 2000630 |
| 2021991 | The timer that we traced was overdue after a change of leader, and waited in the backlog | That of 2001233 |

## Seeds from 5,000,001 of `81b1ca86`

Two of the first 1,500 failed `TimersOrderedWithInputs`. Neither lost or repeated anything.

| seed | cause | outcome |
| --- | --- | --- |
| 5000658 | A stalled connection delivered a client's registration 1 s after that of its new connection. The leader sent its query to the closed session, and a silent client with an unanswered query gets no other. So timers stopped waiting for a connected client | Fixed: a change of session abandons the unanswered queries, and the leader returns to a replaced session if the current one closes. Shown by a scripted test |
| 5000850 | An instance submitted an event at 14.46 s, was told `NOT_APPLIED` and was killed. Its successor submitted the copy that ran at 17.32 s. The watermark of 16.85 s was given at 79.7 s, after the minute for which the dead client counts | The checker was wrong: it took the first submission's time. It now skips submissions that were not applied |

**Wrong guesses.** The skipping of queued duplicates, the page for released hints, write coalescing and the wait for a replaying leader. The defect is older than all four.

## Seeds 5,100,001 to 5,114,500 of `047b6798`

Seven failed, and none lost or repeated anything. The run was stopped there, short of the 50,000 that were planned.

| seeds | checker | cause | outcome |
| --- | --- | --- | --- |
| 5107666 | `TimersOrderedWithInputs` | The client sent its answer to a former leader's query to the successor. That node took the other's clock for a sample, and so converted the client's times 203 ms too late: a watermark of 6.002 s covered an input of 5.802 s | **A wrong answer of the product.** Fixed: a client answers only the node that its route leads to (`RoutingTest`) |
| 5101083, 5106833 | the same | The first instance was fenced and killed without an outcome, before its position was used. The checker took that submission's time, and not that of the copy that ran | The checker is wrong, and is not fixed |
| 5111912 | `FailuresHaveCause` | After a refusal, retries alternated between two versions, as documented. The checker finds the script through an attempt of the call, and this call had none | The checker, [fixed later](bugs/J42-failure-checker.md) |
| 5103375, 5107633, 5111287 | `TimersTimely` | A timer was 5.2, 5.6 and 18 s late | Not traced. Nor is 5000917 of `81b1ca86`, with 6 s |

**Failed attempt.** We let a later submission replace an earlier one if its epoch was higher and its position unused when its partition opened it. Both seeds of the second row then passed, but
seed 79 failed, apparently because the rule chose the later submission although the earlier copy had run. Skipping every submission with an unknown outcome would be weaker, since such a copy may have run.

## Coverage of an earlier commit

| Event in the seeds 1,300,001 to 1,310,000 of `e8d22d81` | Count |
| --- | ---: |
| Committed invocations | 6,078,973 |
| Runs discarded with their leader's uncommitted entries | 12,203 |
| Replays in another process than the previous run | 82,282 |
| Calls, and repeated attempts | 1,856,351 and 30,193 |
| Snapshots installed | 63,445 |
| Recoveries from a damaged disk | 9,616 |
| Producers and consumers fenced | 4,100 and 1,008 |
| Reads checked | 2,904,596 |
