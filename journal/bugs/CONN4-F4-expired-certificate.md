# CONN4-F4: one expired certificate stopped clients and partitions

Found by a model tester. When the certificate of one of three running nodes expired, a third of the Python and TypeScript clients failed every request. The node stayed ready and kept its partitions, which no new Java client could reach.

**Cause.** The packages took a failed verification for final, before they had moved to the next URL. The node only set a metric, and its open peer connections kept it a leader.

**Fix.** The packages move on, and fail once every URL has failed the verification in a row. A node whose chain has expired fails `/health/ready`, names the cause in `status`, and avoids leadership as it does with a full disk. It still votes, and a renewal undoes all of that.

An exit would have matched the refusal to start, but `init` gives all certificates the same expiry: the whole cluster would stop, where open connections work until the renewal. When all have expired, no node is a successor, and the leaders stay.

The tester also suspected the expiry metric, which had only the node's own certificate. It now has the first expiry of the chain and of the authority that signed it. Other authorities in `ca.crt` do not count, so a rotation raises no false alert.
An expired authority moves no partition: all nodes share it, and Java does not check a trust anchor's dates.

**Cost.** The node notices the expiry within a second. A client with only untrusted URLs fails after one attempt on each.

**Tests.** `CertificateChangeTest.nodeWithAnExpiredCertificateLeadsNothingUntilItsRenewal`, `TlsSecurityTest.expiryTimeIsThatOfTheAuthorityIfThatIsEarlier`, and "leaves a node with an untrusted certificate" in both packages.
