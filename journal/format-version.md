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
