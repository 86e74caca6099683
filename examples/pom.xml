<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.braid</groupId><artifactId>braid</artifactId><version>0.1.0</version></parent>
  <artifactId>braid-examples</artifactId>
  <description>A payments producer, and a ledger that drops duplicates by ID. The system tests run both.</description>
  <properties><maven.compiler.release>17</maven.compiler.release></properties>
  <dependencies>
    <dependency><groupId>dev.braid</groupId><artifactId>braid-client</artifactId><version>${project.version}</version></dependency>
  </dependencies>
</project>
