<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.braid</groupId><artifactId>braid</artifactId><version>0.3.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>braid-system-tests</artifactId>
  <description>Tests on real processes, sockets and disks. A failed test leaves its cluster in target/clusters.</description>
  <properties><jar.skipIfEmpty>true</jar.skipIfEmpty><maven.install.skip>true</maven.install.skip></properties>
  <dependencies>
    <dependency><groupId>dev.braid</groupId><artifactId>braid-cli</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>dev.braid</groupId><artifactId>braid-examples</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>dev.braid</groupId><artifactId>braid-known-bugs</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>dev.braid</groupId><artifactId>braid-grpc</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>dev.braid</groupId><artifactId>braid-junit</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>io.opentelemetry</groupId><artifactId>opentelemetry-sdk-testing</artifactId><version>${opentelemetry.version}</version><scope>test</scope></dependency>
    <!-- So that its jar is built first, and is not on this class path. -->
    <dependency><groupId>dev.braid</groupId><artifactId>braid-client-shaded</artifactId><version>${project.version}</version><type>pom</type><scope>test</scope></dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-failsafe-plugin</artifactId>
        <version>3.6.1</version>
        <configuration>
          <skip>${skipTests}</skip>
          <argLine>--enable-native-access=ALL-UNNAMED</argLine>
          <systemPropertyVariables>
            <release>${project.basedir}/../../modules/cli/target/braid-${project.version}.tar.gz</release>
            <braid.release>${project.basedir}/../../modules/cli/target/braid-${project.version}.tar.gz</braid.release>
          </systemPropertyVariables>
        </configuration>
        <executions><execution><goals><goal>integration-test</goal><goal>verify</goal></goals></execution></executions>
      </plugin>
    </plugins>
  </build>
</project>
