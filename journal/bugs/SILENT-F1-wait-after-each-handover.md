# SILENT-F1: each new leader waits again for a silent client

- **Found by** the independent history check. After a kill of all nodes, one partition had three leaders in 10 s, and its timers were up to 8.8 s late.
- **Cause:** the `KNOWN_CLIENT` row holds no state, so `KnownClients.addClient` starts the grace period and the minute of expiry again.
- **Possible fix:** store the silence in that row. Not attempted.
- **Test:** `SilentClientTest` has the expected failure.
