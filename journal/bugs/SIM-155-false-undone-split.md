# SIM-155: a client ended for a split that was not undone

- **Found by** a model developer, with seed 155 of the simulator.
- **How it showed:** after a recovery, the operator's client failed with "lacks partition 40002, whose split a restore or a recovery has undone". The partition existed.
- **Cause:** the split had cut over while the control group was lost. The recovery's placement had the child as pending, which clients do not see, and only its leaders' nodes listed it. The first answer of any other node closed the client.
- **Fix:** `Router` ends the client only if no node has shown it the new timeline with that child within the delay before the close.
- **Cost and limits:** if those nodes and the control group stay silent for 2 s, the client still ends, and a new one works.
- **Test:** seed 155 at this commit. There is no scenario for it.
