# Logging without blocking

A node wrote each log line on the thread that logged it. When nobody read the pipe, a handler's line
filled it, and the event loop's next line stopped heartbeats and all clients.

| option | time to the first line, three runs | verdict |
| --- | --- | --- |
| Log4j 2.26, with its asynchronous appender and JSON layout | 470 to 533 ms | Prolongs every restart. Its queue counts events, not bytes, and a handler can log megabytes. The fields of the current invocation would need a plug-in |
| A queue inside `JsonLogger` | not built | Leaves the plain-text provider and uncaught exceptions blocking |
| An asynchronous `System.err` | 32 to 43 ms | Chosen |

The times exclude the start of Jackson, which a node needs anyway.

The queue holds 8 MiB. Beyond that, lines are dropped and counted: waiting is the fault itself, and
an unbounded queue is a memory leak. A stop or a fatal error waits up to 1 s for the queue. A killed
JVM loses what is queued, which is nearly nothing while standard error accepts writes.
