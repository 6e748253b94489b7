# SPEC-F14: TypeScript reordered a map's integer-like keys

**Symptom.** A model tester found by reading that `readMap` yields `9` before `10` within a page, and that both packages read decimals as binary floating-point numbers.

**Cause.** JavaScript objects list integer-like keys first.

**Fix.** Each page is sorted by its keys' UTF-8 bytes, as the cluster sorts them. Decimals are unchanged: Node.js 20 has no access to a number's text, and `Decimal` would break Python programs that compute with floats. The manual states that limit.

**Test.** `transport.test.ts`.
