# KAFKA-F2: a sink lost its first emits

**Found by.** The independent connector audit.

**Symptom.** Up to 3,457 of 50,000 emits never reached the topic.

**Cause.** Sources and sinks started together, and a sink subscribed only after its first
transaction. Another subscription released the emits meanwhile.

**Fix.** The command creates every sink's subscription on all partitions before it starts a source.

**Test.** `KafkaSinkTest.subscriptionExistsBeforeSourceOfSameFileSubmits`.

**Cost.** A sink that fails at its start can leave a subscription, which keeps emits until it is
deleted.
