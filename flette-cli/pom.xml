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
    <dependency>
      <groupId>com.google.code.gson</groupId>
      <artifactId>gson</artifactId>
      <version>2.15.0</version>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <version>2.0.17</version>
      <scope>runtime</scope>
    </dependency>
  </dependencies>
</project>
