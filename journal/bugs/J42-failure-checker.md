# J42: `FailuresHaveCause` excused too much, and too little

- **Found by** a model that reviewed the checkers' changes, and by seed 5111912 of `047b6798`.
- **Cause:** after a refusal, a retry may run another version and diverge. The checker found the script through an attempt of the diverging call. That call may have had none, and any refusal of that script counted, even a caught or a later one.
- **Fix:** it takes the script from the paused invocation's own runs. The refused attempt must precede the pause, and belong to a step that fails at a refusal.
- **The window:** the checker still counts a call's window from its invocation's time. The lower bound of the time at a later call is known only to the leader, and a stale leader's runs make the samples unsafe. `CallTest.laterCallOfAnInvocationHasItsOwnWindow` checks that case instead.
- **Test:** `CheckerExemptionTest.onlyAnEarlierTerminalRefusalOfTheInvocationExplainsItsChangeOfVersion`.
- **The seed:** on `047b6798`, it has two violations with the earlier checker, and none with this one.
