# RECORD4-F1: a former leader served an erased key's emits

**Found by** a model tester. A cut-off leader answered a fetch with the key's emit after its successor had finished the erasure, in 8 of 8 rounds.

**Cause.** Fetches and peeks needed no commit, because committed emits never changed. Erasure ended that.

**Fix.** A leader sends emits at once only while it holds its lease, and otherwise after a commit. A new leader starts no erasure while a predecessor may still hold the lease, which is 350 ms. Always waiting for a commit would add a round trip and
an fsync to every fetch. Letting only the erasure wait is not enough, since a paused leader can resume at any later time.

**Test.** `ErasureLeaseTest`.

**Cost.** Fetches wait for a commit while a lease has lapsed. A response that is already on its way still arrives.
