# HTTP-F15: a tab in a subscription's name broke the console

**Found.** By the independent HTTP audit. The service panel showed a JSON error.

**Cause.** Label values were parsed as JSON strings, but Prometheus escapes only backslashes, quotes and line
feeds.

**Fix.** The console parses those three escapes, and splits lines only at line feeds.

**Test.** `ConsoleTest.servicesAreListedWhileASubscriptionHasATabInItsName`.
