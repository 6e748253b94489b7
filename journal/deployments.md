# Deployments and rate limits

## State whose form changes

Strict JSON already paused a key on an unknown field, but the only way forward was a hand-written
codec. A lenient codec would also read a newer value as an older one, and overwrite it.

| where the version could go | why not, or why |
| --- | --- |
| A field in every stored value | Costs a byte and a decode per event for applications that never migrate; every reader of rows would change |
| A prefix written only by a codec with migrations | Code from before the first migration does not know the prefix. With a UTF-8 or byte codec it would accept it as data |
| **An envelope that every state's codec recognizes** | Version 1 is stored as before. The check is one byte comparison on read and on write |

The envelope is `{"$version":2,"value":...}` and not a binary tag. That costs 23 bytes per value from
version 2 on, and the HTTP API, the command line and the journal show such state as JSON with no
change. A version-1 value that starts like an envelope is wrapped, so no bytes are ambiguous.

Migrating on read, without writing back, keeps a key readable by the old jar until a handler sets the
value. A `set` without a read does not look at the stored version: for maps that would add a read per
write.

## Calls that are open during a deployment

The call id never depended on the code, but a changed handler diverged from the journal and paused the
key. An invocation now records the version that made its latest call. Invocations without calls store
nothing. The version is a hash of the jar, because a declared one is forgotten exactly when it matters.

The first design always ran the recorded version when it was available. That breaks "fix the code and
retry": the retry would run the bug again. Dropping the record on failure leaves no way back if the
new code diverges. So a pause on the recorded version makes the next run use the current one, and the
reverse.

The setting is `other-jars`, not `previous-jars`, because an old node can take over from a new one in
the middle of a rollout, and then needs the newer jar.

## Deploying by one command

A trial user edited every node's file and restarted it up to three times per release, and could not see which jar a node ran.
The options were compared by argument, and only the chosen ones were built.

| where the jars live | |
| --- | --- |
| In the control group's log | Each command there is a whole placement, and only three nodes have it |
| In the archive | Not every cluster has one. It would let a restore find its jar, which is still missing |
| Pushed by the command to every node | 60 uploads from a laptop, and a node that was down still needs another way |
| **Named in the placement, and pulled from peers** | One path serves a rollout, a new node and a damaged copy. The hash is the name, so each copy is verified |

| how a node switches | |
| --- | --- |
| A restart of its process | Needs a supervisor, and a cold JVM per release |
| Swapping the handlers under a running leader | Streams, call queues and key types are set up at the election, and each would need an update path |
| **A restart of the leader within its term** | A split's cutover does that already, including the wait for attempts, so no at-most-once call becomes unknown |

Rollouts by hand need an extra round, so that old nodes know the new jar before they take over its calls. Here a node sends the placement
on every link before it runs the new version, so whoever has such an entry also has the deployment. A node that lacks the jar counts
as stalled, and hands its partitions on.

The first version let a leader that still waited for a call accept messages. `LiveDeploymentTest` then sent one to a key type that only the
new version had, and that key paused. Messages now wait for their receiver's switch.

The check runs on a node, because only nodes have the application's properties. A plain replay was useless for it: a new state field made all
196 of the trial's keys differ, and so does any record of a version before the last. So both versions replay each record, added JSON
properties are ignored, and a difference does not end the replay, since a later record may fail.

The first version forgot restores. The manual says that the old files work, and after a deployment those name an outdated jar, on which overdue timers
would have fired. Nodes now record the active version in the archive, and `restore` compares it with the configured jar before it writes anything.

The command holds all policy, and the control group only compares a sequence number. A command that is killed leaves at most a loaded, unused candidate.

## One rate limit for the cluster

| design | a single busy partition gets | live calls before another node's backlog |
| --- | --- | --- |
| An equal share per node | 1 ÷ nodes | no |
| A share per partition led | its node's share; a cut-off leader keeps its own while the successor adds one | no |
| Shares set by the control group | all, after a report interval; stops adapting without that group | slowly |
| **Permits from one issuer** | 89%, at once | yes |

The first two were in use; the third was not built. The issuer is the leader of the partition that
the service's name hashes into, so nothing new has to be elected or stored. It issues only under that
partition's lease, and starts each term with an empty bucket. A permit expires 100 ms after it was
requested, by the requester's own clock, so a paused node cannot save permits up.

One second's attempts can use the tokens of that second, of the 100 ms before it, and of a 20 ms
bucket. Refilling at the limit ÷ 1.12 makes the limit hold in every window, not only on average.

`RateLimitTest`, with five simulated nodes and ten partitions; no one-second window exceeded the limit:

| case | attempts | limit × time |
| --- | --- | --- |
| One key has all calls, 200/s | 1,785 | 2,000 |
| The same at 2/s | 17 | 20 |
| Five nodes share 3/s | 26 | 30 |
| 2 s windows after faults of the issuer and during a timer backlog | 353 to 358 | 400 |
| The issuer is cut off | 536 | 600 |
| The issuer is drained, with two new nodes | 5,341 | 6,000 |

The costs were a round trip before a limited call, no limited calls while the issuer's partition had no
leader, and none from a node whose round trip exceeded 100 ms. [Extended permits and loans](rate-limit-permits.md) removed the last two.
