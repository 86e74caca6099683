<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.braid</groupId><artifactId>braid</artifactId><version>0.1.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>braid-kafka-tests</artifactId>
  <description>Stock Kafka clients, and hostile ones, against real clusters.</description>
  <properties>
    <jar.skipIfEmpty>true</jar.skipIfEmpty><maven.install.skip>true</maven.install.skip>
    <forkCount>3</forkCount> <!-- Each class has its own cluster, and mostly waits. -->
    <argLine>--enable-native-access=ALL-UNNAMED -Dorg.slf4j.simpleLogger.log.org.apache.kafka=off</argLine>
  </properties>
  <dependencies>
    <dependency><groupId>dev.braid</groupId><artifactId>braid-cli</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>dev.braid</groupId><artifactId>braid-kafka</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <!-- kafka-producer-perf-test, with only what it needs. -->
    <dependency>
      <groupId>org.apache.kafka</groupId><artifactId>kafka-tools</artifactId><version>4.4.0</version><scope>test</scope>
      <exclusions><exclusion><groupId>*</groupId><artifactId>*</artifactId></exclusion></exclusions>
    </dependency>
    <dependency>
      <groupId>org.apache.kafka</groupId><artifactId>kafka-server-common</artifactId><version>4.4.0</version><scope>test</scope>
      <exclusions><exclusion><groupId>*</groupId><artifactId>*</artifactId></exclusion></exclusions>
    </dependency>
    <dependency><groupId>net.sourceforge.argparse4j</groupId><artifactId>argparse4j</artifactId><version>0.7.0</version><scope>test</scope></dependency>
  </dependencies>
</project>
