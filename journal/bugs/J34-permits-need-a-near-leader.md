# J34: a rate-limited service got no calls at a long round trip, or without one partition

- **Found by** a model that read the documented limits. A node whose round trip to the issuer exceeded 100 ms sent no calls. No node did while the issuing partition had no majority.
- **Cause:** a permit expired 100 ms after its demand, and only that partition's lease could authorize one.
- **Fix:** a node whose grants are late asks for a longer validity, and the issuer lowers its rate to match. The partitions own shares of the limit, lend them to the issuer, and take them back when it is silent. See [the design](../rate-limit-permits.md).
- **Cost:** three messages of format 5, of which two per second, node and limited service are always sent. A partition without a leader now withholds its share. If a member is down, a new issuer waits for 0.4 s.
- **Tests:** in `RateLimitTest`, `nodeThatIsDistantFromTheIssuerSendsCalls`, `limitHoldsWhileTheRoundTripAndTheIssuerChange`, `callsContinueWhileTheIssuingPartitionHasNoMajority` and `bothSidesOfANetworkPartitionShareTheLimit`; four rows of `PermitIssuerTest`. Each checks every window of a second.
- **On real nodes,** with a limit of 100 a second, one run each: at 160 ms, 513 of 1,500 texts were sent before the fix, and all after it, at 80 a second. With two of five nodes killed, which left 6 of 10 partitions, the rate was 0 before and 53.5 after.
