# APP-F13: clean restarts of a single node quarantine long runs

Found by the independent application audit. Three SIGTERMs during runs of 25 s paused all keys with "3 leaders were lost".

**Cause.** Only a transfer's last entry took back the count of unfinished runs, and a leader without a successor writes none.

**Fix.** The commit that ends the drain of calls takes the counts back, and no run is counted afterwards.

**Test.** `PlannedRestartTest`. There is no cost.
