# Isolating application versions

## Problem

Each jar had its own class loader, but with the server's as its parent, and all threads inherited the
newest jar's as their context class loader. Jackson resolves `@JsonTypeInfo(use = CLASS)` through that
loader. An invocation that was pinned to the old version therefore got the new version's class, which
is no subtype of the old interface, and was dead-lettered after its call had been made. Parent-first
loading also replaced an application's Netty with the server's.

The simulator could not find this, since its versions are objects of one loader. `RollingDeploymentTest`
used real jars, but its events were strings.

## What is shared

| option | verdict |
| --- | --- |
| Child-first loading over the server's class path | Rejected. A missing library silently resolves to the server's, and Spring Boot configures whatever it finds |
| Only the API and `com.fasterxml.jackson.annotation` | Rejected. `@JsonNaming`, `JsonNode` and custom serializers are in databind, and the codecs would ignore a second copy's annotations without an error |
| **The JDK, the API, Jackson 3 and SLF4J's API, through a filtering parent** | Chosen. The price is that an application cannot choose its version of Jackson 3 |

SLF4J is shared so that a handler's lines carry its key. An application with its own provider gets its
own SLF4J, because Spring Boot insists on the Logback that it finds.

## Where the context class loader is set

The engine may not use `Thread`, and has several callers of application code. `ApplicationBoundary`
instead wraps every callback once, when a version is loaded, so replay and any later caller are covered.
It takes endpoints apart with record patterns: a new component, as the response classifier was, does not
compile until it is wrapped. The HTTP API turned out to run no application code.

`DriverManager` searches the context class loader once per JVM, which would leave every later version
without JDBC drivers. Each version therefore loads its drivers at the start.

## Packaging

Shading keeps one file per name, and so drops `spring.factories` and service files. Transformers repair
that one library at a time. Nested jars keep a single artifact, but need a temporary directory, which a
killed node leaks. The generated POM now copies the libraries unchanged and names them in the manifest,
which keeps Maven's order and ignores stale files. A generated project with Spring Boot's JDBC starter,
H2 and a `@Transactional` bean answered a call on a running node, with Boot 3.5.16 and 4.2.0.
