# SIM-F4: a child's journal page times out on a slow, failing store (open)

- **Found by** the simulator, with seed 47007011 of [a sweep](../final-simulation.md). Nothing was lost, and no answer was wrong.
- **Cause:** a child reads its parent's archived entries one at a time. The store failed 2% of its requests, no replica answered two of those reads, and the page missed its 30 s.
- **No fix was attempted, and no test shows it.** The seed passes at `75b3ae81`, whose schedule differs.
