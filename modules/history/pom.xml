<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.braid</groupId><artifactId>braid</artifactId><version>0.3.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>braid-history</artifactId>
  <description>Reads what a topic holds, outside any group.</description>
  <dependencies>
    <dependency><groupId>dev.braid</groupId><artifactId>braid-client</artifactId><version>${project.version}</version></dependency>
  </dependencies>
</project>
