<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.troth</groupId>
    <artifactId>troth</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>troth-solver</artifactId>
  <description>Searches for the cheapest selection of a round with intervals, outside the fold</description>

  <dependencies>
    <dependency>
      <groupId>dev.troth</groupId>
      <artifactId>troth-core</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.troth</groupId>
      <artifactId>troth-grid</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.troth</groupId>
      <artifactId>troth-checker</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
