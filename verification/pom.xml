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

  <artifactId>dockslip-verification</artifactId>
  <description>The simulator, fault scenarios and the history checker.</description>

  <dependencies>
    <dependency>
      <groupId>dev.dockslip</groupId>
      <artifactId>dockslip-server</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.dockslip</groupId>
      <artifactId>dockslip-freight</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.dockslip</groupId>
      <artifactId>dockslip-kafka</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka_2.13</artifactId>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.dockslip</groupId>
      <artifactId>dockslip-test-support</artifactId>
    </dependency>
  </dependencies>

  <profiles>
    <!-- ScenarioTest occupies every core, so it runs alone. -Dtest would apply to both executions. -->
    <profile>
      <id>separate-scenarios</id>
      <activation>
        <property>
          <name>!test</name>
        </property>
      </activation>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-surefire-plugin</artifactId>
            <executions>
              <execution>
                <id>default-test</id>
                <configuration>
                  <excludes>
                    <exclude>**/ScenarioTest.java</exclude>
                    <exclude>**/*$*</exclude>
                  </excludes>
                </configuration>
              </execution>
              <execution>
                <id>scenarios</id>
                <goals>
                  <goal>test</goal>
                </goals>
                <configuration>
                  <test>ScenarioTest</test>
                  <forkCount>1</forkCount>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
