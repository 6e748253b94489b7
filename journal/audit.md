# Audit by a new maintainer

The findings of one pass over the finished system. [Bugs](bugs.md#audit) lists the defects among them.

## A second application, from the manual alone

`examples/settlement` was written from the manual and the Javadoc, before reading any source. It
compiled at the first attempt, and its run on three processes with a kill passed once a guessed
package name was corrected. Two of its nine test-kit cases failed, both through the product's
defaults. Probing the JSON codec with what a billing system would send found the rest.

| finding | change |
| --- | --- |
| A refused refund dead-lettered the invocation and discarded its state, so the due timer debited the payer again | An uncaught refusal after a successful call pauses the key |
| `"amountCents": 12.5` became 12; `null` and `""` became 0; `7` became true; `1` became the second enum constant | They are undecodable |
| State lost private fields without getters, and the offsets of times | It is written from its fields, with zones |
| A helper such as `isEmpty()` on a state record paused the key at its next read | Derived properties are not stored |
| The manual warned that `Set.of` in a request pauses a key after a failover | Sets are sorted |
| A service that answers 204 had no declaration: with `Void`, the call was retried for a day or paused its key | `Service.of(name, requestType)`; `Void` is refused with that advice |
| An undecodable response gave a parser's message, without the call | The error names the call, and says that it succeeded |
| The manual did not say what an HTTP attempt looks like, how events of several kinds are declared, or that a message has no sender | Three sections in `docs/handlers.md` |
| No page named the package or artifact of `LocalCluster`; the client's page said that connections are never encrypted | Corrected |

An explicit `TerminalException` after a call still dead-letters: there the handler has decided.

Left as they are: a repeated JSON property takes its last value, because detecting it costs a set
per object on every event; and a number for a time means seconds, as everywhere in Jackson.
