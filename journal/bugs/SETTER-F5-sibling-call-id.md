# SETTER-F5: a redrive kept an id that no request contained

**Found by** the independent setter audit. A handler made two asynchronous calls, and passed the first one's id to a `call`. Its dead letter was
redriven before and after a restore. The service got `charge 2` and `charge 1` under the second call's id.

**Cause.** [RECOVER-F4](RECOVER-F4-asynchronous-id-in-redrive.md)'s fix repeated a divergent run with all journaled ids. Its test had only one such call.

**Fix.** `RequiredCallIds` first keeps the ids whose text is in a journaled request. If that run diverges too, and one with all ids does not,
it bisects the other ids, and drops those without which the run still matches.

**Rejected.** Only the search for the text. A request can hold an id in binary, or a hash of it, and that redrive would fail again.

**Test.** `AsyncCallIdTest.redriveKeepsOnlyTheIdsThatJournaledRequestsNeed`.

**Cost.** After a divergence, a scan of the journaled requests. For an id in another form, about two runs per level of the bisection, and at most
about two per asynchronous call. They share one handler timeout, and can repeat previews. Not measured.
