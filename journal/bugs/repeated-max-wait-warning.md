# Each node logged the warning about `maxWait` about 120 times

- **Found by** a model that read the logs of `fleet`.
- **Cause:** each term of each partition had its own set of reported calls.
- **Fix:** the node has one set, so it warns once per key type and service.
- **Test:** `UnboundedWaitWarningTest`, with twelve partitions on three nodes.
