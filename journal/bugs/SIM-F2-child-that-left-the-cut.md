# SIM-F2: planning a restore failed with a `NullPointerException`

Found by the simulator, with seed 47005281 of `26862fb9`. The failure depends only on the archive's objects, so that point could not be restored at all.

**Cause.** The planner moved a parent back before its cutover. Until its next pass, the rules still took the inactive child for a part of the cut, and looked up its inherited positions in the parent.

**Fix.** A receiver is in the cut only if each of its ancestors has the cutover now.

**Cost.** None.

**Test.** `CutRulesTest`. The seed passes with the fix. A scenario in which a message follows the split did not reach the lookup, and the case was not repeated on real nodes.
