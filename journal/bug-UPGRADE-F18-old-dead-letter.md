# UPGRADE-F18: a dead letter of format 2 reuses a call id after a restore (open)

- **Found by** the independent upgrade tester. On `3f50a6f`, a handler ran `callAsync` and `call`, and became a dead letter. After the upgrade it was redriven, restored from a backup, and redriven on different state. The service got two requests under one id.
- **Cause:** an invocation keeps the form of ids that its first journaled call has, and the ids of format 2 do not depend on the request. This is a remainder of CORE-F3, which its journal file named but no user document did.
- **Considered, and not tried:** giving such a letter's asynchronous calls the new form. If the lost redrive ran before the upgrade, its equal request would then be sent again under a second id, and take effect twice. The copy does not show which release ran it.
- **Test:** `AsyncCallIdTest.idOfADeadLetterOfFormat2IsNotReusedAfterARestore` is the expected failure.
