# Seed 46012599: an anonymous producer never sent to the parent of a split

**Found by** the simulator, at an unreleased commit. A producer had no outcomes for one partition five minutes after the last fault.

**Cause.** A queue wakes its sender once, and the sender asks for the next wake-up when it finds the queue empty. An input had used that wake-up while the partition was out of reach.
A split then moved it to the child. The parent's sender, which had not opened yet, found nothing to open for, and returned without asking again. Later inputs waited until their delivery timeout.

**Fix.** That check asks for the next wake-up too. It has no cost.

**Test.** `UnopenedProducerSplitTest`.
