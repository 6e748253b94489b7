# Modules, and what they export

The code that this entry describes is not on main.

## Problem

A review found that peer transport lived in the client, that every server start ran the test kit, that the
server knew the freight example, and that nothing hid an internal type. A scan of the imports found six
package cycles outside the engine. Programs that follow the documents of `c7b7acf` had to keep working.

## Decisions

**The client's API is abstract classes.** Its implementation throws `DockslipException` and returns
`Outcome`, so final classes that delegate to `client.internal` would form a cycle.

| option | verdict |
| --- | --- |
| One package, with package-private internals | Hides as much, but the API was 26 files among 51 |
| Interfaces, and a `ServiceLoader` for `connect` | A program that was compiled against the classes fails with `IncompatibleClassChangeError` |
| **Abstract classes, and that `ServiceLoader`** | Chosen. A program compiled against `c7b7acf` ran unchanged, and so did one on the module path |

**Client methods still return wire records**, such as `Response.KeyState`. The released Javadoc is the
contract and names those types, so any other return type breaks a program that declares a variable. Member
types that `Response` inherits would keep the name, but not an import of it. A second set of methods would
double the API only for old programs. `protocol.message` is therefore exported.

**`LocalCluster` stays in the server.** The released manual names its package and its artifact. It now
starts `NodeProcess` instead of the command line, so only `cluster up` and the example's mocks moved to `cli`.

**`api.codec` holds formats, not codecs.** `Codec.json` needs the implementation, which implemented `Codec`.
Two package-private subclasses in `api` now add the interface. The price is one unchecked cast.

**Descriptors are checked by the compiler, and nodes run on the class path.** RocksDB has no module name,
and `LocalCluster` and the application's class loader read `java.class.path`. `cli`, `kafka`, `verification`
and `benchmarks` are programs that nobody links against, and have no descriptor.

## What failed

- The command line's tests share the server's fixtures through a test jar. Maven resolves that even when it
  skips the tests, so the jar is always built, and left out when publishing.
- Javadoc links to types of other packages broke `bin/package` three times during the moves. Only
  `bin/test-tutorial` notices.
