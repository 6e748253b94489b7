# OVERLOAD-F4: a function's timeout failed a class initializer

Found by the independent overload audit. A client class connected in its initializer while its service was slow.
All later attempts on that node threw `NoClassDefFoundError`.

**Cause.** The fix of APP-F2 spared the initializers of handlers only.

**Fix.** `FunctionRunner` postpones the interrupt while an initializer is on the stack. The engine's timeout of the
attempt is unchanged.

**Test.** `FunctionRunnerTest.timeoutInterruptsOnlyAfterAClassInitializer`.

**Cost and limits.** An initializer that never returns blocks the functions that need its class, and they keep
their service's permits. One that starts after the timeout still sees the pending interrupt.
