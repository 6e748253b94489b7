# EDGE-F3: the connectors exited while a stopped broker's host name did not resolve

**Found by** the independent client audit. About 60 s into such an outage, the process ended with "No resolvable bootstrap urls".

**Cause.** After a failure, a sink or source constructs new Kafka clients. Their constructors resolve `bootstrap.servers`, and throw
a `ConfigException`, which counted as permanent.

**Fix.** Its two messages for an unknown host count as transient. A source repeats the construction itself, because its closed
consumer has passed records that were not submitted.

**Rejected.** Retrying every `ConfigException`, which would hide an invalid setting that only a producer or consumer reads.

**Test.** `UnresolvedBrokerTest`, which takes the exceptions from Kafka's constructors, and so notices a changed message. The
audit's case and its control write 200 of 200 records.

**Cost and limits.** A process still exits if no host resolves at its start, where a wrong name is the likelier cause.

**Verdict.** A second independent audit confirmed the fix on real processes, with further faults, and found no record lost, repeated or skipped.
