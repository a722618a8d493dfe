<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>no.flette</groupId>
    <artifactId>flette</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>flette-testkit</artifactId>
  <description>Simulator, promise checker and acceptance tests.</description>
  <dependencies>
    <dependency>
      <groupId>no.flette</groupId>
      <artifactId>flette-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>no.flette</groupId>
      <artifactId>flette-simulation</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>no.flette</groupId>
      <artifactId>flette-core</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <systemPropertyVariables>
            <!-- Simulated nodes share the test JVM, and log each of thousands of injected faults. -->
            <org.slf4j.simpleLogger.log.no.flette>off</org.slf4j.simpleLogger.log.no.flette>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
