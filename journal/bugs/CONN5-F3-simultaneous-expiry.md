# CONN5-F3: one node got every partition when all certificates expired

**Found by** a model tester of the fix of [CONN4-F4](CONN4-F4-expired-certificate.md), which caused it. `init` gives all certificates the same expiry. At that time, the leaders of three nodes changed from 4, 4 and 4 to 12, 0 and 0, and stayed so.

**Cause.** Each node checks its certificate once a second. The first two handed their partitions to the one that had not noticed yet, which then had no successor.

**Fix.** A follower reports its expiry at once, and a leader waits 3 s before it hands over, by when its followers have reported theirs. On three real nodes, no leader moved.

**Cost.** If only one certificate expires, new Java clients cannot reach that node's partitions for 3 s longer. Expiry times or clocks that differ by more than about 2 s still move the partitions to the last valid node.

**Test.** `CertificateExpiryTest`.
