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

  <artifactId>dockslip-server</artifactId>
  <description>Threads, listeners and the command line.</description>

  <dependencies>
    <dependency>
      <groupId>dev.dockslip</groupId>
      <artifactId>dockslip-engine</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.dockslip</groupId>
      <artifactId>dockslip-archive</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.dockslip</groupId>
      <artifactId>dockslip-client</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.dockslip</groupId>
      <artifactId>dockslip-testkit</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>io.micrometer</groupId>
      <artifactId>micrometer-registry-prometheus</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-tcnative-boringssl-static</artifactId>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcpkix-jdk18on</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>org.seleniumhq.selenium</groupId>
      <artifactId>selenium-chrome-driver</artifactId>
      <version>4.53.0</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.dockslip</groupId>
      <artifactId>dockslip-test-support</artifactId>
    </dependency>
  </dependencies>
</project>
