# APP-F9: a stop prevents close()

Found by the independent application audit. One quarantined input lost its pooled connection, and all later keys paused.

**Cause.** A stop that was requested during JDK code was thrown at the next poll, the entry of `close()`. Any stop
could strike inside any cleanup in the same way.

**Fix.** `StopPointSelector` watches the polls, and throws at the outermost one that recurs, once the thread has made
1,000 polls, allocated 256 KiB or computed for 100 ms. After 16 times as much, it takes any poll. Inside a method named
`close`, `release` or `unlock`, both bounds are 16 times higher. A run that only cleans up gets no error, and its violation stands.

**Tests.** `StopTest.stopDuringJdkCallLetsResourceClose`. `stopStrikesBetweenIterations` covers a `finally` block
in the loop at fault; it passed without the fix too.

**Cost.** A stop comes slightly later. On an exhausted heap, the first loop of a large run is still used at once.
