# APP-F11: the rewriter makes valid classes invalid

Found by the independent application audit. Clojure did not load: `ClassFormatError: Invalid index 1 in LocalVariableTable`.

**Cause.** The class file library computes `max_locals` anew from the instructions, while the copied tables can name more slots.

**Fix.** If no parameter or store reaches the original's last slot, the method begins with a store to it.

**Test.** `ApplicationLoadingTest.loadsMethodWhoseTableNamesAnUnusedLocalVariable`. Its first version passed without the
fix, because a method of five bytes gets no poll. The cost is two instructions in such methods.
