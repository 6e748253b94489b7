# HTTP-F14: a key from `openssl ecparam -genkey` was refused

**Found.** By the independent HTTP audit. The node did not start.

**Cause.** Only the first PEM object was read, which is `EC PARAMETERS`.

**Fix.** The first private key in the file is used.

**Test.** `TlsSecurityTest.keyMayFollowTheParametersOfItsCurve`.
