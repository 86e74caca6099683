<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.braid</groupId><artifactId>braid</artifactId><version>0.3.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>braid-kafka-tests</artifactId>
  <description>Stock Kafka clients, and bad input, against the Kafka port of real clusters.</description>
  <properties><jar.skipIfEmpty>true</jar.skipIfEmpty><maven.install.skip>true</maven.install.skip></properties>
  <dependencies>
    <dependency><groupId>dev.braid</groupId><artifactId>braid-cli</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>dev.braid</groupId><artifactId>braid-kafka</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>dev.braid</groupId><artifactId>braid-known-bugs</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>dev.braid</groupId><artifactId>braid-bench-kafka</artifactId><version>${project.version}</version><scope>test</scope></dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-failsafe-plugin</artifactId>
        <version>3.6.1</version>
        <configuration>
          <skip>${skipTests}</skip>
          <forkCount>2</forkCount> <!-- Each class has its own cluster, and mostly waits. -->
          <argLine>--enable-native-access=ALL-UNNAMED -Dbraid.log.org.apache.kafka=off</argLine>
        </configuration>
        <executions><execution><goals><goal>integration-test</goal><goal>verify</goal></goals></execution></executions>
      </plugin>
    </plugins>
  </build>
</project>
