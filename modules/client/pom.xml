<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.braid</groupId><artifactId>braid</artifactId><version>0.3.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>braid-client</artifactId>
  <description>The client library: producer, worker and admin.</description>
  <properties><maven.compiler.release>17</maven.compiler.release></properties>
  <dependencies>
    <dependency><groupId>dev.braid</groupId><artifactId>braid-net</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>dev.braid</groupId><artifactId>braid-known-bugs</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <!-- An application that wants telemetry brings these. -->
    <dependency><groupId>io.micrometer</groupId><artifactId>micrometer-core</artifactId><optional>true</optional></dependency>
    <dependency><groupId>io.opentelemetry</groupId><artifactId>opentelemetry-api</artifactId><version>${opentelemetry.version}</version><optional>true</optional></dependency>
  </dependencies>

  <profiles>
    <profile>
      <id>release</id>
      <activation><property><name>!quick</name></property></activation>
      <build>
        <plugins>
          <plugin><artifactId>maven-source-plugin</artifactId></plugin>
          <plugin><artifactId>maven-javadoc-plugin</artifactId></plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
