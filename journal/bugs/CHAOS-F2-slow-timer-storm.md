# CHAOS-F2: a storm of timers misses its limits (open)

- **Found by** the developers, with `bin/chaos timer-storm --seed 43106` on 14 cores beside another run. The storm took 22.7 s against a limit of 20 s, and the live p99 was 16.8 s against 100 ms. Every timer fired once, and no checker reported a violation.
- **Cause:** not traced. Probably the [cost of the fixes](../cost-of-fixes.md) and the shared machine leave too little capacity. Earlier commits passed on 16 cores, and missed both limits on 8. The previous release was not run under the same conditions.
- **Since then,** the first acknowledgement and the resend meet their limits. [The storm's entry](../timer-storm.md#after-the-restarts-fixes) has the remaining misses and their causes. [No deterministic test can show them](J29-J15-J13-near-saturation.md#why-the-other-remainders-have-no-deterministic-test).
