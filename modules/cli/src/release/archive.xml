<?xml version="1.0" encoding="UTF-8"?>
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>release</id>
  <formats><format>tar.gz</format></formats>
  <files>
    <file><source>../../braid</source><fileMode>0755</fileMode></file>
    <file><source>../../LICENSE</source></file>
    <file><source>../server/src/main/resources/dev/braid/server/node.options</source></file>
    <file><source>../server/src/main/resources/dev/braid/server/node-linux.options</source></file>
    <file><source>src/release/braid.service</source></file>
    <file><source>src/release/node.conf</source></file>
  </files>
  <fileSets>
    <fileSet><directory>../../docs</directory><outputDirectory>docs</outputDirectory></fileSet>
    <fileSet><directory>../../deploy/monitoring</directory><outputDirectory>monitoring</outputDirectory></fileSet>
  </fileSets>
  <dependencySets>
    <dependencySet><outputDirectory>lib</outputDirectory><scope>runtime</scope></dependencySet>
  </dependencySets>
</assembly>
