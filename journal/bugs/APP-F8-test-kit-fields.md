# APP-F8: the test kit misses static fields, batches and the clock in seconds

Found by the independent application audit. Both checks passed three handlers that fail on a cluster.

| cause | fix |
| --- | --- |
| A crash came only between log entries, and a batch is one entry | The checks end each entry at its first record |
| The two runs were 1 ms apart | They are in different seconds |
| All runs share the application's classes | `StaticStateCheck` adds a run that resets, after each record, the static state that handlers write |

Loading the classes anew is not possible, because the scenario's lambdas share their types. Loading a second copy
only for its initial values would repeat the effects of its initializers. The first test runtime therefore saves the
contents of the reachable static variables, JDK containers and singletons. It skips classes whose initializer calls other
code, since reading a field would run that. The resets are an additional run: a static list can also stand for the outside
world, and resetting it would hide a repeated effect.

**Test.** `FieldStateDetectionTest`, which also has a correct handler with a static cache.

**Cost.** Batches have more crash points, and `assertDeterministic` waits up to 1 s. State inside a library, and a clock in
minutes or days, are still missed.

**A related lead, left as it is.** After a planned crash, the kit journals a refusal at once, while a cluster first waits for
the `maxProcessingTime`. Modelling that would fail every existing crash check with a refusal, for a delay alone. The
kit's page now states it.
