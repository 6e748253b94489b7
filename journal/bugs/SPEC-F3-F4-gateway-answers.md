# SPEC-F3, SPEC-F4 and CONN-F7: a gateway's JSON was taken for a node's

**Symptom.** Two model testers put a gateway before a node. After its JSON 504, TypeScript reported an applied event as `not_applied`, and Python raised `KeyError`.

**Cause.** Both packages took any JSON for a node's document. Malformed JSON and an untrusted certificate also escaped as other exceptions than `DockslipError`, and a gateway's own 2xx passed as a success.

**Fix.** An error counts only with a Dockslip `type` and an `outcome`, and a success only with the member that its route always has. Any other answer is unknown, and is retried. The Java client speaks the binary protocol, which no HTTP gateway answers.

**Cost.** A URL of another service now fails after the client's timeout instead of at once.

**Tests.** The gateway cases of `test_transport.py` and `transport.test.ts`. CI had run no code of either package; `.ci/run` now runs `bin/test-clients`.
