# The call age omitted services that the leader lacks

Found by a review of the code. `dockslip_call_age_seconds` was 0 while such calls waited for ever.

**Cause.** It covered only the calls in memory, and those calls are never loaded.

**Fix.** The oldest stored call of each such queue counts too.

**Test.** `MixedDeploymentTest.callAgeIncludesAServiceThatTheLeaderLacks`.

**Cost and limits.** Two short scans per missing service and sample.
