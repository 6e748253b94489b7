# SPEC-F6: REST parameters were sent as their `toString`

**Symptom.** A model tester's service refused `2027-01-31T14:05+01:00`, and got the amount 12,500,000.0 as `1.25E7`.

**Cause.** `toString` omits zero seconds, appends a zone's name, and uses an exponent from 10⁷ on and below 10⁻³.

**Fix.** `ParameterText` adds the seconds, drops the zone's name and expands the exponent. The ISO formatters were rejected, since they also shorten fractions, and would change requests that were right.

A replay compares a request with its journaled bytes, so an invocation that was open across the upgrade would have paused. `matchesToStringForm` accepts the journaled text if the same three changes turn it into the new one. It runs only after the bytes have differed.

**Tests.** `RestRequestTest.parameterHasItsStandardFormAndMatchesItsEarlierOne` and `RestCallTest.callThatWasJournaledWithAParametersToStringReplays`.
