<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>dev.dockslip</groupId>
    <artifactId>dockslip-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>

  <artifactId>dockslip-engine</artifactId>
  <description>Replication, admission, invocations, calls, timers and outputs, with I/O and time injected.</description>

  <dependencies>
    <dependency>
      <groupId>com.dynatrace.hash4j</groupId>
      <artifactId>hash4j</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.dockslip</groupId>
      <artifactId>dockslip-api</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.dockslip</groupId>
      <artifactId>dockslip-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.dockslip</groupId>
      <artifactId>dockslip-raft</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.dockslip</groupId>
      <artifactId>dockslip-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>at.yawk.lz4</groupId>
      <artifactId>lz4-java</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.dockslip</groupId>
      <artifactId>dockslip-test-support</artifactId>
    </dependency>
  </dependencies>
</project>
