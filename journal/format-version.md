# The cluster's format version, and partition ids

## The problem

Each format had a version that had to match exactly, so any change meant stopping all nodes. The
client's frames had also changed without a new version. The `c7b7acf` command line, against such a node,
showed the node as unreachable, and its `submit` failed with "value 5856019035 is not a non-negative
int": a flag added to `Produce` had shifted the fields. There was no compatibility left to keep.

## Options

| question | chosen | rejected, and why |
| --- | --- | --- |
| What selects a format? | One number in the placement | Negotiating per link: a log entry is written once, for present and future replicas |
| Who raises it? | The controller, when every member has a fresh report | An operator's command keeps a rollback possible for longer, but is a step to forget. One node left on the old release has the same effect |
| Do dead members count? | Yes, until they are removed | Ignoring them: a node that was only cut off could not return |
| What does `Hello` carry? | The version of the sender's placement | The sender's newest, which old nodes must refuse; or a range, which the reports already give |
| How does an old node find out? | From the placement, which precedes the handshake's answer | A refusal message, which would not cover the node's own disk |
| At which version is a cluster founded? | The oldest; the controller then raises it | The newest: founders of different releases would disagree on the first placement |

A node checks the placement's leading version before it parses or stores the rest, so later layouts are
free. `c7b7acf` wrote a 1 before each stored placement, which now reads as that version. It becomes 2 on
reading, because this release cannot write format 1.

An old client would report a version 2 refusal as a malformed frame. `Failure` has not changed, so the
node sends it with the client's version byte. The `c7b7acf` command line now prints "the client has
protocol version 1, but the node requires 2; upgrade the client".

A report stays fresh for three intervals. A node that is rolled back within that time, just as the last
other one is upgraded, finds the version raised, and stops.

## Partition ids

We expected arrays indexed by id throughout. There were four uses: two look-ups in `Placement`, and two
that read the replica count from partition 0. All else already used maps. The simulator now always has
the ids 40000, 7, 65534, 0 and 301, and `PartitionIdTest` covers moves. Ids stay below 65,535, the control
group's, because a message batch's request id holds its source in 16 bits. No setting creates sparse ids
yet, so the HTTP API, console and Kafka connectors have not run with them.

## Format 4 does not roll

Format 3 rolled from format 2, and paid for it with a gate at each new message, a client that polled the nodes for their
formats, two forms of requests and call ids, and three bugs that existed only in mixed clusters (ELECT-F4, DELTA-F4 and one
trigger of MIRROR-F2). Format 4 changes the meaning of time in every input, and the client protocol with it.

| option | verdict |
| --- | --- |
| Roll from format 3, behind gates | Every feature of this format would need its old behavior beside the new one, including the grace periods that it deletes |
| Delete the cluster's format version too | Saves little, and the next upgrade could not roll |
| **Restart all nodes together; read any earlier placement as version 4** | Chosen. No gate is left, and the version's negotiation stays, with its test |

The lock against earlier releases is the log manifest's version, which is now written at each opening. It used to be raised
once the placement allowed that. A node that is started alone with the new release therefore cannot go back.

Nothing writes call ids of format 2 any more, so the tests that made them on a simulated cluster became
`Format2InvocationTest`, which builds the stored invocation. `format-3.zip` was written before format 3 had its last rows, so
`57d229ee` wrote a second archive.

Moving a method broke a mutant silently: `TIMER_FIRED_ON_ONE_CLOCK` still found a division to rewrite in `estimateBounds`, but
no longer the majority's. `MutationTest` then searched its 3,000 seeds, which looked like a slow machine.

## Freezing format 4

The three-node archive has nothing of splits, attributes, erasures or backups, which are most of what format 4 adds. A second archive has those, from one node.
`DataFormatTest` resent other content under a used position, which format 4 can tell and refuses. It now resends the same event, and still requires that it applies once.

[`experiments/loaded-upgrade`](../experiments/loaded-upgrade) upgraded three nodes of each release, with 20,011 keys, to this one. It stops them after 150,000 events, with
495 unanswered calls, pending timers and a stored HTTP cursor. It restarts them with the old jar, then with a rebuilt one, and sends 70,000 more events.

| release | 253,606 effects, once each and in order; one id per call; all keys listed | its tutorial project, with its own tutorial |
| --- | --- | --- |
| `c7b7acf` | yes | builds and runs |
| `3f50a6f` | yes | builds and runs |
| `57d229ee` | yes | builds and runs |

The changelog said "rebuild", which is not enough: a project has its own copy of the Maven artifacts. It now links to that step. Java clients and Kafka connectors were not part of these runs.
