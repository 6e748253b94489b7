# UPGRADE-F11: one HTTP listing stopped a node

Found by the independent upgrade audit. `GET /v1/open-calls?limit=10000` over 6,000 calls of 100 KB exhausted
a heap of 1 GiB.

**Cause.** Pages were bounded, but the node collected all of them.

**Fix.** Each entry is reserved before it is kept (`ListingMemory`). A listing ends with `has_more` at 8 MiB,
or when all listings together hold 1/64 of the heap. That covers the three lists of failures too.

**Test.** `OperatorListingTest.listingOfLargeCallsEndsAtItsSizeLimit`.

**Cost and limits.** A response can have fewer than `limit` entries although more exist. The command line
still lists them all.
