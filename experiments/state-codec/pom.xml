<?xml version="1.0" encoding="UTF-8"?>
<!-- Lists the libraries that run.sh compares. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>dev.dockslip</groupId>
  <artifactId>state-codec-experiment</artifactId>
  <version>0</version>
  <dependencies>
    <dependency><groupId>tools.jackson.dataformat</groupId><artifactId>jackson-dataformat-smile</artifactId><version>3.3.0</version></dependency>
    <dependency><groupId>tools.jackson.dataformat</groupId><artifactId>jackson-dataformat-cbor</artifactId><version>3.3.0</version></dependency>
    <dependency><groupId>tools.jackson.dataformat</groupId><artifactId>jackson-dataformat-avro</artifactId><version>3.2.4</version></dependency>
    <dependency><groupId>tools.jackson.module</groupId><artifactId>jackson-module-blackbird</artifactId><version>3.3.0</version></dependency>
    <dependency><groupId>org.apache.fory</groupId><artifactId>fory-core</artifactId><version>1.7.8</version></dependency>
    <dependency><groupId>com.esotericsoftware</groupId><artifactId>kryo</artifactId><version>5.7.1</version></dependency>
    <dependency><groupId>org.objenesis</groupId><artifactId>objenesis</artifactId><version>3.7</version></dependency>
    <dependency><groupId>org.jspecify</groupId><artifactId>jspecify</artifactId><version>1.0.1</version></dependency>
  </dependencies>
</project>
