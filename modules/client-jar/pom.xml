<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.braid</groupId><artifactId>braid</artifactId><version>0.1.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>braid-client</artifactId>
  <name>Braid client</name>
  <description>What applications depend on: the client in one jar, with its own relocated Netty, so that it works beside any other.</description>
  <dependencies>
    <dependency><groupId>dev.braid</groupId><artifactId>braid-api</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-api</artifactId></dependency>
    <!-- Optional, so that applications do not get a second copy of what this jar holds. -->
    <dependency><groupId>dev.braid</groupId><artifactId>braid-client-core</artifactId><version>${project.version}</version><optional>true</optional></dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration><forceCreation>true</forceCreation></configuration>
      </plugin>
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <version>3.6.2</version>
        <executions>
          <execution>
            <goals><goal>shade</goal></goals>
            <configuration>
              <createSourcesJar>true</createSourcesJar>
              <createDependencyReducedPom>false</createDependencyReducedPom>
              <artifactSet><excludes><exclude>dev.braid:braid-api</exclude><exclude>org.slf4j:*</exclude></excludes></artifactSet>
              <filters>
                <filter>
                  <artifact>io.netty:*</artifact>
                  <excludes>
                    <exclude>META-INF/MANIFEST.MF</exclude>
                    <exclude>META-INF/*.properties</exclude>
                    <exclude>META-INF/native-image/**</exclude>
                    <exclude>META-INF/services/**</exclude>
                    <exclude>META-INF/versions/**</exclude>
                  </excludes>
                </filter>
              </filters>
              <relocations>
                <relocation><pattern>io.netty</pattern><shadedPattern>dev.braid.shaded.io.netty</shadedPattern></relocation>
                <!-- A relocated Netty looks for its native libraries under the same prefix. -->
                <relocation><pattern>META-INF/native/(lib)?netty</pattern><shadedPattern>META-INF/native/$1dev_braid_shaded_netty</shadedPattern><rawString>true</rawString></relocation>
              </relocations>
              <transformers>
                <transformer implementation="org.apache.maven.plugins.shade.resource.ManifestResourceTransformer">
                  <manifestEntries><Automatic-Module-Name>dev.braid.client</Automatic-Module-Name></manifestEntries>
                </transformer>
              </transformers>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
