# SINK-F3: Python and TypeScript clients never left a hung node

**Symptom.** With a timeout of 5 s and one hung node, 5 to 8 of a model tester's 24 clients failed every request.

**Cause.** One attempt used the whole timeout, and the client gave up before it advanced to the next node.

**Fix.** The client advances after every transient failure, and an attempt gets at most its share of the timeout among up to three URLs. The default of 60 s still gives 20 s.

**Tests.** The hung-node cases of `test_transport.py` and `transport.test.ts`.
