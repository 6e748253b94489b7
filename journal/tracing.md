# Spans

A trial user's `traceparent` reached the services, but nothing showed the time in between, and the journal did not name the trace.
The options were compared by argument.

| an invocation's span | |
| --- | --- |
| One per handler run | A handler runs again after each call, so one event would show as several, each of microseconds |
| An open SDK span, kept with the invocation | It cannot follow a failover, and holds memory for each waiting call |
| A random span id in the open invocation's row | A stored field for a feature that is mostly off |
| **Ids derived from the key, the invocation's id and its time; the span is created after the commit** | Chosen. Every run and leader agrees, so an attempt can name its parent before that exists |

The same hash makes the sampling decision, which therefore needs no storage either. The price is that the journal shows the id of a self-started trace
only while the ratio still includes it.

The SDK offers no way to set a span's ids, so its `IdGenerator` reads them from a scoped value. Its default sender needs OkHttp and Kotlin, and the JDK's sender does not.

While tracing is off, a record costs two comparisons with null, and the service transport is not wrapped. `CostBudgetTest` is unchanged.
