# OPS-F12: the upgrade dropped armed timers named `@idle-timeout`

- **Found by** a model tester of upgrades. 5 of 5 timers that `57d229ee` had armed under that name disappeared without `onTimer`.
- **Cause:** the reserved timer was recognized by its name alone.
- **Fix:** it must also have a payload that format 4 or later has written. An earlier timer of that name reaches its handler, and the key's idle timeout starts only after it has fired.
- **Cost:** one lookup of the timer's name per record.
- **Test:** `LegacyPayloadTest.legacyTimerWithTheNowReservedNameReachesItsHandler`.
