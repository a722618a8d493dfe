<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>no.flette</groupId>
    <artifactId>flette</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>flette-server</artifactId>
  <description>The storage server.</description>
  <dependencies>
    <dependency>
      <groupId>no.flette</groupId>
      <artifactId>flette-grid</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>no.flette</groupId>
      <artifactId>flette-simulation</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
