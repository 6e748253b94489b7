# CALLS-F11: long errors made the list of paused keys fail

Found by the independent calls audit. 500 errors of 100,000 characters made one page of 50 MB.

**Cause.** A call's last error was stored whole, and a page was bounded only by its count.

**Fix.** The fixes of calls already truncate new errors. Rows of earlier releases keep theirs, so a page now
also ends at 1,048,576 characters of errors.

**Other attempts.** The scenario test alone passed without the bound, because of the truncation.

**Test.** `KeyQueriesTest` for stored errors, and `ListingSizeTest.pageOfPausedKeysIsBoundedByItsErrors` for
new ones.

**Cost and limits.** None known.
