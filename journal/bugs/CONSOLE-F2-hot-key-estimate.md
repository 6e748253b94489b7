# CONSOLE-F2: hot keys were missed or overestimated at low rates

**Symptom.** A model tester sent 50 events/s, half of them to one key, and no key stood out. With all on one key, it showed 64/s beside a total of 50.

**Cause.** One run in 32 was sampled at any rate, which gave three samples per window, each multiplied by 32.

**Fix.** The stride grows with the rate, from 1 to 32 at 1,024 runs/s per partition. A sample counts the runs since the previous one, so no key can exceed the total. A busy partition samples as rarely as before.

**Test.** `LoadSamplerTest.hotKeyHasItsShareAtAnyRate`.
