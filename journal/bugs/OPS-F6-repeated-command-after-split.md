# OPS-F6: a repeated command was reported as not applied after a split

- **Found by** a model tester, on real nodes.
- **How it showed:** a redrive took effect, its key moved to a child, and the repetition with the same `If-Match` got 412 with `not_applied`.
- **Cause:** `CommandCondition` stored versions by partition id, and refused a child before sending anything.
- **Fix:** a command about a key uses its one version wherever the key is. Other commands give a child the state of its nearest ancestor that they have read, except for emits, which stay in the parent. A purge also reads the bound of each child that it learns of while reading, since a parent's bound from after the cutover does not apply to it.
- **Cost:** none.
- **Test:** `RepeatedCommandTest`.
