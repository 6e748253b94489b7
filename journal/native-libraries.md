# Native libraries and noexec volumes

RocksDB's library was unpacked into the data directory, because its default, a new temporary file,
leaks 17 MB with each killed node. On a volume that is mounted `noexec`, the node crashed at its
start. Netty, BoringSSL and LZ4 use the temporary directory, and turn to slower Java code if that is
`noexec`. Hardened hosts mount both that way.

| option | verdict |
| --- | --- |
| Try the other directory | Fails when both are `noexec` |
| A setting for the directory | The default would still crash |
| Unpack at build time, into the installation | Chosen. `bin/dockslip` runs from there, so it is executable |

The script sets `LD_LIBRARY_PATH`, because `java.library.path` would replace the system's
directories, and would not reach the nodes of `cluster up`. That path is global, so an application's
own RocksDB or Netty would find the server's binary of another version. The application's class
loader therefore refuses those names, and such a library unpacks its own.

This was checked with both directories on `noexec` mounts. Mounting needs privileges, so
`bin/test-tutorial` checks only from where a node has mapped its libraries.
