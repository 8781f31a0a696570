<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
  xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>app.dunhollow</groupId>
    <artifactId>dundb-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>dundb-client</artifactId>
  <description>The public Java API and JDBC.</description>

  <dependencies>
    <dependency>
      <groupId>app.dunhollow</groupId>
      <artifactId>dundb-replication</artifactId>
    </dependency>
    <dependency>
      <groupId>app.dunhollow</groupId>
      <artifactId>dundb-tables</artifactId>
    </dependency>
    <dependency>
      <groupId>app.dunhollow</groupId>
      <artifactId>dundb-transport</artifactId>
    </dependency>
    <dependency>
      <groupId>org.jdbi</groupId>
      <artifactId>jdbi3-core</artifactId>
      <version>3.55.0</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.jooq</groupId>
      <artifactId>jooq</artifactId>
      <version>3.19.40</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>org.codehaus.mojo</groupId>
        <artifactId>animal-sniffer-maven-plugin</artifactId>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <id>release</id>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-javadoc-plugin</artifactId>
            <configuration>
              <excludePackageNames>*.internal:*.internal.*</excludePackageNames>
            </configuration>
          </plugin>
          <!-- Compiles all that an app embeds, third-party libraries included, for Android 8. -->
          <plugin>
            <artifactId>maven-antrun-plugin</artifactId>
            <version>3.1.0</version>
            <dependencies>
              <dependency>
                <groupId>com.android.tools</groupId>
                <artifactId>r8</artifactId>
                <version>9.6.3</version>
              </dependency>
            </dependencies>
            <executions>
              <execution>
                <id>d8</id>
                <phase>verify</phase>
                <goals><goal>run</goal></goals>
                <configuration>
                  <target>
                    <pathconvert property="d8.inputs" pathsep="${line.separator}">
                      <restrict>
                        <path refid="maven.runtime.classpath"/>
                        <name name="*.jar"/>
                      </restrict>
                    </pathconvert>
                    <echo file="${project.build.directory}/d8-inputs.txt" message="${d8.inputs}"/>
                    <java classname="com.android.tools.r8.D8" classpathref="maven.plugin.classpath"
                      fork="true" failonerror="true">
                      <jvmarg line="-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=128m -XX:+UseParallelGC"/>
                      <arg line="--release --min-api 26 --lib"/>
                      <arg value="${java.home}"/>
                      <arg value="--output"/>
                      <arg value="${project.build.directory}/dex.zip"/>
                      <arg value="${project.build.directory}/${project.build.finalName}.jar"/>
                      <arg value="@${project.build.directory}/d8-inputs.txt"/>
                    </java>
                  </target>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
