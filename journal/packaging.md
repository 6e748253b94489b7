# Packaging

A new project needs Dockslip's jars, which are not on Maven Central. The options were compared by
argument; only the last was built.

| option | verdict |
| --- | --- |
| `mvn install` into the user's local repository | The project builds on that machine only, and nothing in it says why |
| A `file:` URL of the installation in the POM | Breaks for a colleague, in CI, and when the installation moves |
| Dependencies with scope `system` | No transitive dependencies, and no sources |
| A copy of the repository in the project | Chosen. It builds anywhere, and pins the version. It costs binary files in version control |

The archive and the source tree share one launch script, so their JVM options cannot differ.

The tutorial's test is a script, not a JUnit test. It needs the packaged jars, and a nested Maven
build would rewrite the `target` directories that the outer one is using.

## The client under Spring Boot

Spring Boot's parent POM overrides the versions of transitive dependencies: Netty 4.1 and older Jackson annotations in 3.5, and Jackson 3.1 in 4.0 to 4.2.
The manual said that 4 worked as it was. By then the codecs used methods that Jackson 3.1.9 lacks, so they did not even compile against it. No test had run
Spring Boot; `bin/test-spring-boot` does now.

| option | verdict, by argument |
| --- | --- |
| Shade Netty and Jackson | A relocated Jackson silently ignores the annotations on users' classes. Shading only Netty still leaves an override |
| Build against Spring Boot's versions | Changes the library that writes stored JSON, and follows another project's releases |
| **Three overrides in the user's POM, and an error that names the lowered library** | Chosen. WebFlux ran on the raised versions under 3.5.16, 4.0.11 and 4.2.1 |
