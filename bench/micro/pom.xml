<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.braid</groupId><artifactId>braid</artifactId><version>0.1.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>braid-bench-micro</artifactId>
  <description>JMH benchmarks of the code that runs for every message. CI compiles them, and does not run them.</description>
  <properties><jmh.version>1.37</jmh.version></properties>
  <dependencies>
    <dependency><groupId>dev.braid</groupId><artifactId>braid-broker</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>dev.braid</groupId><artifactId>braid-client-core</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>org.openjdk.jmh</groupId><artifactId>jmh-core</artifactId><version>${jmh.version}</version></dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <configuration>
          <!-- Without Error Prone, which would check JMH's generated code. -->
          <compilerArgs combine.self="override"/>
          <compilerArgument>-XDstringConcat=inline</compilerArgument>
          <annotationProcessorPaths combine.self="override">
            <path><groupId>org.openjdk.jmh</groupId><artifactId>jmh-generator-annprocess</artifactId><version>${jmh.version}</version></path>
          </annotationProcessorPaths>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.11.0</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals><goal>copy-dependencies</goal></goals>
            <configuration><includeScope>runtime</includeScope><outputDirectory>${project.build.directory}/lib</outputDirectory></configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
