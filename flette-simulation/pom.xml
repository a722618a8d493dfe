<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>no.flette</groupId>
    <artifactId>flette</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>flette-simulation</artifactId>
  <description>Deterministic implementations of the platform interfaces, with fault injection.</description>
  <dependencies>
    <dependency>
      <groupId>no.flette</groupId>
      <artifactId>flette-platform</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>no.flette</groupId>
      <artifactId>flette-platform</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
