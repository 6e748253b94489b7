# J40: no short scenario could fail on a late timer

- **Found by** a model's review of the tests. A short run records one fault that lasts throughout, because a shared machine can stall at any time. `TIMER_DEADLINE` therefore checked no firing in CI.
- **Fix:** the scenario `timers` injects no fault, and requires `late_timer_count` to be 0 in runs of every size. `ResponsiveLateness` counts a timer if its idle key did not run it within 5 s, although the load ran and every input of those 5 s was answered within 0.5 s. A stall of a node, a disk or the client's JVM delays inputs too, and so excuses the timers that it overlaps. The firing's time is the invocation's own, so a slow consumer does not count. The live load now lasts until the burst has fired.
- **Rejected:** a healthy phase in the short run, which a busy machine would fail. A thread that samples the host's stalls would see neither a slow fsync nor a node that alone gets no CPU time.
- **Remainder:** the healthy rules of `TIMER_ORDER` have tolerances of milliseconds, so they still apply only to full runs and to the simulator. On a machine that stalls throughout, the new figure checks nothing.
- **Wrong guess:** the first version took an input without a durable outcome for a stall that never ends. The short run has a few such inputs, so it missed a build whose timers were 6 s late. Such an input now counts until its last outcome.
- **Test:** `ResponsiveLatenessTest`. With timers delayed by 6 s, the short run on 5 busy cores counted 3,015 late ones, at a latency limit of 1 s.
