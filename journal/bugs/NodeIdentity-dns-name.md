# A node identity was accepted from a DNS name

Found by a review of the code. A certificate whose DNS name has the text of a node's URI passed as that node.
It takes an authority that issues such a name.

**Cause.** The type of a subject alternative name was ignored.

**Fix.** Only a URI counts.

**Test.** `TlsSecurityTest.identityInADnsNameIsIgnored`.

**Cost and limits.** None known.
