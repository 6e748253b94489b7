# CORE-F4: timers stopped after `force-recover` on a node with a fast clock

- **Found by** the independent core audit. With the survivor's clock 3 hours ahead, later timers did not fire.
- **Cause:** the survivor was the only voter, so its clock was the majority, and a partition's time never decreases.
- **Fix:** while a group has fewer voters than its placement, its time comes from the clocks of the placement's replicas, if a majority of them answers.
- **Test:** `StaleCopyTest.timersFireAfterAForcedRecoveryOnANodeWithAFastClock`.
- **Cost and limits:** a survivor that runs alone has only its own clock. A majority of the clocks is then wrong, which the guarantees exclude.
