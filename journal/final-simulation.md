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

## Three seeds from 46,010,355

Each passes at `51495851`, because schedules shift, and was traced at an earlier commit.

| seed | fails at | cause | outcome |
| --- | --- | --- | --- |
| 46021856 | `1a6601d1` | **A loss of the product:** a resend of messages stopped at the index of a restore | [Fixed](bugs/RESTORES-L1-messages-across-a-restore.md). The seed passes |
| 46021181 | `c35bc7bd` | Two nodes committed and uploaded an entry in the 18 ms before they lost their disks. `recover` rightly refused the survivor, and the simulated operator kept trying | The harness was wrong. It now restores, once it has itself read the newer entry. The seed passes |
| 46010355 | `0570ff6e`, `c35bc7bd` | Keys of lost calls stayed paused, so their waiting messages counted as lost | The harness was wrong. The seed passes at both commits with the change of `51495851` |

## Seeds from 47,000,000

Four of 6,651 failed, and none lost or repeated anything.

| code | seeds | failures |
| --- | --- | --- |
| `c94793f5` | 500 from 47,000,000 | none |
| `26862fb9`, with the fixes of 46021856 and 46021181 | 47,001,000 to 47,005,325 | 47005281 |
| `5419b2a8`, with the fix of SIM-F2 | 47,006,000 to 47,007,327 | 47006211, 47007011, 47007291 |
| `e815417e`, with the fix of SIM-F3 | 47,008,000 to 47,008,496 | none |

| seeds | checker | cause | outcome |
| --- | --- | --- | --- |
| 47005281 | an exception | The planner of a restore kept a child that had left the cut | [Fixed](bugs/SIM-F2-child-that-left-the-cut.md). The seed passes |
| 47006211, 47007291 | `LostCallPausesItsKey` | A restore listed calls that an inactive child inherits. Only the last two ranges had this check | [Fixed](bugs/SIM-F3-inherited-calls-of-an-inactive-child.md). Both seeds pass |
| 47007011 | `RestoreCompletes` | A split ended during the read of a journal. The child reads its parent's archived entries one at a time, from a store that failed 2% of its requests. Twice, no replica answered one of them, and the page missed its 30 s | Open, as SIM-F4, without a test. The checker is unchanged |

**Wrong guess.** That the replicas of the last row answered after the query's timeout of 1 s. No answer was late.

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
