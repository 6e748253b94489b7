# HTTP-F12: a renewal dropped the extra host names

**Found.** By the independent HTTP audit. Clients of a load balancer's name failed after the documented
renewal.

**Cause.** The names came only from the arguments.

**Fix.** A renewal keeps the names of the node's certificate in the setup directory.

**Test.** `SetupCommandsTest.renewedCertificateKeepsExtraHostNames`.

**Attempts and cost.** To drop a name, remove that certificate before the renewal.
