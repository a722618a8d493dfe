<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>no.flette</groupId>
    <artifactId>flette</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>flette-cli</artifactId>
  <description>Commands, local API and local cluster launcher.</description>
  <dependencies>
    <dependency>
      <groupId>no.flette</groupId>
      <artifactId>flette-device</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>no.flette</groupId>
      <artifactId>flette-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
  </dependencies>
</project>
