# Security

## TLS provider

`experiments/tls/TlsCost.java` measures the thread CPU time of sending and receiving one frame over
loopback. Three runs, on shared and heavily loaded cores, so only large differences count:

| µs per frame | 256 B | 4 KiB | 64 KiB |
| --- | --- | --- | --- |
| No TLS | 8.4 to 9.5 | 11.9 to 15.1 | 28 to 30 |
| **BoringSSL** (netty-tcnative) | 10.8 to 13.1 | 14.6 to 18.9 | 46 to 70 |
| The JDK's provider | 11.2 to 13.6 | 13.6 to 15.2 | 91 to 110 |

The system calls dominate small frames, where BoringSSL, against expectation, gains nothing. On large
ones it adds about half as much as the JDK, and batches grow with load, so nodes use it. The client
library does not depend on it, to keep a native library out of users' applications.

End to end: three nodes from `init` on 8 cores, 100,000 events/s `skewed` on 100,000 keys, every
answer verified. The CPU time is that of the three processes over 10 s, after 13 s of warm-up.

| one run each | CPU µs per event | commit p50 ms | call-free commit p99 ms |
| --- | --- | --- | --- |
| No TLS | 51.5 | 3.5 | 15.5 |
| BoringSSL | 50.5 | 4.2 | 20.3 |
| The JDK's provider | 54.1 | 5.3 | 24.9 |

The runs were not repeated, and other work loaded the machine. They show that TLS costs too little CPU
to stand out from the noise at this rate; the latency differences are unconfirmed.

## Who is on the other side

A signature alone would let any node of any cluster under the same authority speak as any other, and
host names do not tell apart nodes on one machine. So a certificate carries
`dockslip://CLUSTER/node/ID`. The transport checks the cluster before it decodes a frame. Replication
checks the node id against the greeting on accepted connections, and against the dialed node on opened
ones. The simulator's connections have no certificate, and skip that check.

Clients get tokens rather than certificates, because `curl`, Prometheus and browsers handle a header
more easily, and one mechanism then serves both interfaces. The token is the connection's first frame
and needs no answer, so it costs no round trip. Roles are checked from a frame's tag, without decoding
it. A request type that the table does not list needs `admin`, so a new one starts closed.

The HTTP API reaches partitions through the client port. A token of its own would have to be stored
in clear on every node; it presents the node's certificate instead, after it has checked the role.

## What the first version got wrong

- A key that did not match its certificate was accepted when the TLS context was built. A test of
  renewal showed it. The node now signs and verifies once when it starts.
- Two failure reasons of a call could quote a credential: the message of a header supplier's
  exception, and the decoder's message for a malformed response that echoes the request. Reasons are
  logged, and journaled when a call expires. Both now name only the exception's class, and
  `ServiceCredentialsTest` searches the log and the data directory.

## Reloading

A user trial needed a rolling restart to revoke a token. The triggers were compared by argument:

| option | verdict |
| --- | --- |
| SIGHUP, or a command | Kubernetes replaces a mounted secret without a signal, and a command needs a valid certificate to arrive |
| `WatchService` | Misses network file systems, and needs a rule for each way of replacing a link |
| Tokens in the control group | One command for all nodes, but a change of stored data, and no revocation without a majority |
| **Read and validate the files every second** | Chosen. No state beyond the last result, and a certificate that becomes valid later is picked up |

A file that is written in place can be read truncated and still parse, which would revoke its last tokens for a second. So a result
counts once two reads have had it. That also hides the moment between a new key and its certificate.

Checking tokens per request was not enough: a preview stream needs no further request. The client port therefore rechecks its
connections at each change, and an HTTP stream before each event. Connections are not closed when an authority is removed. That
would need each connection's chain, and only matters after a leak, where a restart does it.

## Overrides

The prefix is `DOCKSLIP_SETTING_` because an unknown variable must be an error, and Kubernetes defines
`DOCKSLIP_PORT` and others in every pod next to a service of that name.
