# APP-F15: computing application code blocks /metrics

Found by the independent application audit. With one computing service function per core, a scrape took 23 s.

**Cause.** The scrape ran on a virtual thread, and the functions occupied all carriers. Functions now have platform
threads, but an application's own virtual threads can do the same.

**Fix.** The scrape runs on a platform thread, which costs one thread start.

**Test.** `SharedProcessTest.metricsNeedNoCarrierThread`.
