# EFFECT-F13: the test kit did not redact responses

**Symptom.** A model tester's handler read a property that `withRedactedProperties` names. It got the secret in the test kit, and null on a node.

**Cause.** Only the node's HTTP client redacted.

**Fix.** `JsonRedaction` moved to the engine, and `FakeServices` applies it to the successes and refusals of a fake.

**Test.** `RestCallTest.responseOfAFakeIsRedactedAsOnANode`.
