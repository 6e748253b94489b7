# Failing over without a timeout

## Problem

A killed node's partitions waited for the election timeout of 350 to 500 ms, although its peers saw
their connections close at once. On `fleet` at 150,000 events/s, the longest wait was 629 ms
(`69b85a6b`). Followers could not simply vote sooner: for 300 ms after a heartbeat they refuse to,
and the leader's lease of 250 ms rests on that. The lease lets a node start call attempts and issue a
service's rate-limit permits.

## What is known when a connection closes

| evidence | does it prove that the process has ended? |
| --- | --- |
| A connection is reset | No. Any device on the path can do that |
| A new connection is refused too | No. A firewall rule that rejects, or a restarting proxy, looks the same, and the leader may not notice either |
| The node connects with a new boot id | Yes, but seconds later |
| A watchdog process on the same host reports the exit | Yes, but every deployment would have to run one. Not built |

So nothing that arrives in time is proof, and safety must not depend on it.

## Decision

A refused connection starts an election, and the lease is kept exclusive in another way.

1. When a connection to a replication peer closes, the node connects again at once. If that one closes
   before the handshake, and the peer's own connection is closed too, the node's followers of that peer *waive* their refusal to vote. A follower
   that has not seen this itself still refuses, so one broken link deposes nobody.
2. Every vote carries the rest of the voter's 300 ms. The winner's lease starts when the last of
   those, including its own, has passed. It commits, acknowledges and emits before that.
3. A leader hands over only once its lease has started, so the votes of a handover carry nothing. It changes
   its membership only then, too: after two changes, the next voters could all be unaware of the old lease.

**Why two leases never overlap.** The old lease needs a majority's answers to a heartbeat sent less
than 250 ms ago. That majority and the winner's voters share a replica. It answered before it voted,
because its term is higher afterwards. The time in its vote therefore ends at least 300 ms after that
heartbeat was sent, and the 50 ms cover clock drift as before. The argument holds for every earlier
leader, since a later heartbeat only extends the time. By rule 3, a handover adds no case.

One more rule had assumed that no attempt of the old leader starts after an election: a refusal of an
inherited call counts only after `maxProcessingTime`. That time now starts 300 ms later, as does the wait of a
stopped call. Reads of keys wait for a commit, so they never depended on the lease.

The archive did read under the lease, in two places, and a successor can now commit meanwhile:

| read | now |
| --- | --- |
| The time up to which an upload is complete | The send time of the last heartbeat that a quorum has answered |
| The commit index for the barrier of archived intents | Answered once such a heartbeat was sent after the query arrived, which takes up to two ticks |

A follower that has extended a lease for a slow link returns a later time than the heartbeat's. It therefore
waives only the last 300 ms of its refusal.

The price is that calls still wait up to 300 ms. We considered letting the new leader call at once,
because a repeated attempt has the same id and bytes, and delaying only the permits. That makes two
kinds of lease, and a rate-limited service would still wait whenever its issuer was on the dead node.

The two followers take turns by partition in campaigning first. That avoids split votes, and divides
the dead node's partitions evenly. The other one campaigns a tick later, or as soon as it refuses a shorter
log. A follower keeps the last pre-vote that it has ignored, because the first one may notice the failure before it.

## Who may lead

This section describes an earlier prototype. Its node-wide health and its rule for a common restart are not on main.

Leadership moved to a replica that had just installed a snapshot, and lagged by seconds. Reading the
code gave three causes.

- A follower measured its lag against its own commit index, which cannot exceed its log. It now uses the leader's.
- The lag counter restarted whenever an old target was reached, so a replica that was always 5 s behind looked healthy for 500 ms at a time. It now compares with the commit index of ten ticks ago.
- Health was per replica. A node took its first partition while it still received the others. It now reports `DEGRADED` for all of them until none lags: in sync, but no candidate for a handover.

A lagging replica can still be the only one whose log can win an election. It then hands over to a
healthy follower as soon as that has the log.

When all nodes restarted, the first one won 11 of 12 elections, because its timers had long expired. A
replica that is not the preferred leader now restarts its timer when a peer first becomes reachable.

## Verification

`RaftSimulationTest` makes followers suspect a live, isolated leader, and checks that no leader holds a
lease after a later one has. The simulator's `PEER_REFUSAL` does the same to whole nodes, behind a
firewall that resets and refuses, and `LeaseMonitor` samples the leases.

## Measurements

`fleet` with 1 million keys at 150,000 events/s, on a slow machine whose nodes used about 90% of their 8 cores. The longest
call-free latency in the second of the kill was 414, 530 and 551 ms at `4b72d3a0`, and 490, 288 and 295 ms at `afc352c5`.
Both have the early election. In the four runs whose series we kept, the next seconds had 100 to 280 ms. **So the
required 300 ms is not met reliably on saturated cores**, and we have no run without the early election on that machine.
In the simulator, all inputs are processed within 60 ms of a kill.

## Measurements of the earlier prototype

`bin/bench --workload fleet --rate 150000 --kill-at SECONDS`, with three nodes on 8 shared cores. Each row is one
run, and other work used the machine's other cores in all of them. From the closed connection to the new leaders
took 4 to 27 ms in the second and third.

| commit | leadership ramp | p99 of the kill's window | later windows | longest wait, ms |
| --- | --- | --- | --- | --- |
| `69b85a6b`, before | yes | 191 ms (10 s) | 271, 345 and 45 ms | 629 |
| `25058dad` | yes | 31 ms (10 s) | 116, 73 and 478 ms | 1,677 |
| `9580d150`, two kills, windows of 1 s | no | 252 and 96 ms | up to 581 and 147 ms in the restart; 2,607 and 1,610 ms at the takeover | 614 and 871 at the kills; 3,291 at a takeover |
| `f41c986d`, at a load average of about 150 | yes | 204 ms (10 s), after 89 before it | 5,472, 2,861, 1,841 and 175 ms | 7,660 |

**The goals of 600 ms, and of 100 ms in every later window, are not met.** We believe that the longest waits after
a kill are those of keys that call, which wait for the lease and then work through their inboxes, but did not trace them.

We had expected cold caches to slow the takeover. A follower applies rows through the same cache, and a profile
of the nine seconds around a takeover had under 5% of its samples in row loads. The compilers used about 13 core-seconds, and started
only with the first leadership, despite the AOT cache. So we built no transfer of cache contents, and the ramps stay.
The last two runs had no warm-up on the built-in application, which has been restored since.
