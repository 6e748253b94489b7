# UPGRADE-F10, KAFKA-F3: replays that end before a journaled call

Found by the independent upgrade audit. A new jar that threw before a journaled call let its key continue,
and repeat the call under a new id. The Kafka audit found the converse: a redrive that omitted a refused call
paused its key.

**Cause.** Only a normal return was compared with the journal, and without regard to whether a call had taken
effect.

**Fix.** A failure before a call that may have taken effect pauses the key, also after exhausted retries. A
redrive may omit refused calls; any other difference returns it to the dead letters. Deleting refused calls
from the journal was rejected, because other requests would reuse their ids.

**Test.** `UnreplayedCallTest`.

**Cost and limits.** A `TerminalException` can now pause a key.
