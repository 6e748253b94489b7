# KAFKA-F5: a superseded sink kept half of the partitions

**Found by.** The independent connector audit.

**Symptom.** The successor wrote 540 of 1,000 emits in 180 s.

**Cause.** An instance that cannot reach Kafka cannot learn of its successor, and stayed a member of
the subscription.

**Fix.** It leaves the subscription once a batch has waited for 5 s, and joins again after a commit.

**Test.** `KafkaSinkTest.successorTakesAllPartitionsFromInstanceThatCannotReachKafka`.

**Cost.** A slow commit causes a new claim of each partition.
