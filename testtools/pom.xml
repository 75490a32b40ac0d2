<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.troth</groupId>
    <artifactId>troth</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>troth-testtools</artifactId>
  <description>The commands troth bench and troth simulate, which are not in the release archive</description>

  <dependencies>
    <dependency>
      <groupId>dev.troth</groupId>
      <artifactId>troth-cli</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.troth</groupId>
      <artifactId>troth-testkit</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.troth</groupId>
      <artifactId>troth-cli</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.troth</groupId>
      <artifactId>troth-solver</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <properties>
    <!-- The same layout as in an installation: a subdirectory of the release's libraries. -->
    <testtools.directory>${project.basedir}/../cli/target/lib/testtools</testtools.directory>
  </properties>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <outputDirectory>${testtools.directory}</outputDirectory>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <!-- The runtime dependencies that cli does not have. -->
              <includeArtifactIds>troth-testkit,troth-checker</includeArtifactIds>
              <outputDirectory>${testtools.directory}</outputDirectory>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
