<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>no.flette</groupId>
    <artifactId>flette</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>flette-core</artifactId>
  <description>Dots, contexts, merge and projection. No I/O, clock or thread.</description>
</project>
