# Packaging

A new project needs Dockslip's jars, which are not on Maven Central. The options were compared by
argument; only the last was built.

| option | verdict |
| --- | --- |
| `mvn install` into the user's local repository | The project builds on that machine only, and nothing in it says why |
| A `file:` URL of the installation in the POM | Breaks for a colleague, in CI, and when the installation moves |
| Dependencies with scope `system` | No transitive dependencies, and no sources |
| A copy of the repository in the project | Chosen. It builds anywhere, and pins the version. It costs binary files in version control |

The archive and the source tree share one launch script, so their JVM options cannot differ. The
archive omits `demo`, whose module has a Kafka broker on its class path.

The tutorial's test is a script, not a JUnit test. It needs the packaged jars, and a nested Maven
build would rewrite the `target` directories that the outer one is using.
