<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
  xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>app.dunhollow</groupId>
    <artifactId>dundb-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>dundb-android</artifactId>
  <description>The client for Android, with its native libraries and R8 rules.</description>

  <properties>
    <!-- A second build would otherwise embed the dependencies in the first build's result. -->
    <maven.jar.forceCreation>true</maven.jar.forceCreation>
    <baseline.profile>${project.build.directory}/baseline-prof.txt</baseline.profile>
    <!-- R8's own assertions are slow. -->
    <enableAssertions>false</enableAssertions>
  </properties>

  <dependencies>
    <dependency>
      <groupId>app.dunhollow</groupId>
      <artifactId>dundb-client</artifactId>
      <exclusions>
        <exclusion>
          <groupId>app.dunhollow</groupId>
          <artifactId>dundb-hibernate</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <!-- An app needs these annotations only to compile. -->
    <dependency>
      <groupId>org.jspecify</groupId>
      <artifactId>jspecify</artifactId>
      <version>1.0.0</version>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
      <version>${zstd.version}</version>
      <type>aar</type>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>com.android.tools</groupId>
      <artifactId>r8</artifactId>
      <version>9.6.3</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- The Android Gradle plugin packages the files under lib/ABI of a jar as native libraries. -->
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
        <version>3.1.0</version>
        <executions>
          <execution>
            <phase>prepare-package</phase>
            <goals><goal>run</goal></goals>
            <configuration>
              <target>
                <unzip dest="${project.build.outputDirectory}/lib">
                  <file file="${org.xerial:sqlite-jdbc:jar}"/>
                  <file file="${com.github.luben:zstd-jni:aar}"/>
                  <patternset includes="**/Linux-Android/*/*.so,jni/*/*.so"/>
                  <firstmatchmapper>
                    <regexpmapper from="Android/aarch64/(.*)" to="arm64-v8a/\1"/>
                    <regexpmapper from="Android/arm/(.*)" to="armeabi-v7a/\1"/>
                    <regexpmapper from="([^/]*/[^/]*)$" to="\1"/>
                  </firstmatchmapper>
                </unzip>
                <!-- The baseline profile has two rules per class that the client's build has recorded. -->
                <concat destfile="${baseline.profile}">
                  <zipentry zipfile="${app.dunhollow:dundb-client:jar}"
                    name="app/dunhollow/db/internal/startup/join-classes.txt"/>
                  <filterchain>
                    <linecontainsregexp>
                      <regexp pattern="^(app|com\.(github|google|southernstorm)|org\.(slf4j|sqlite))\.(?!.*\.startup\.Join)"/>
                    </linecontainsregexp>
                    <replacestring from="." to="/"/>
                    <replaceregex pattern="(.+)" replace="L\1;${line.separator}HSPL\1;->**(**)**"/>
                  </filterchain>
                </concat>
                <attachartifact file="${baseline.profile}" classifier="baseline-prof" type="txt"/>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <!-- Embeds the dependencies whose jars have duplicate resources or desktop libraries. -->
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <version>3.6.0</version>
        <executions>
          <execution>
            <goals><goal>shade</goal></goals>
            <configuration>
              <promoteTransitiveDependencies>true</promoteTransitiveDependencies>
              <artifactSet>
                <includes>
                  <include>app.dunhollow:*</include>
                  <include>io.netty:*</include>
                  <include>org.xerial:*</include>
                  <include>com.github.luben:*</include>
                </includes>
              </artifactSet>
              <filters>
                <filter>
                  <artifact>*:*</artifact>
                  <includes>
                    <include>**/*.class</include>
                    <include>**/LICENSE*</include>
                    <include>lib/**</include>
                    <include>META-INF/proguard/*</include>
                  </includes>
                  <excludes>
                    <exclude>module-info.class</exclude>
                    <exclude>META-INF/versions/**</exclude>
                    <exclude>app/dunhollow/db/transport/virtual/**</exclude>
                    <exclude>app/dunhollow/db/internal/startup/Join*</exclude>
                  </excludes>
                </filter>
              </filters>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <executions>
          <execution>
            <id>default-test</id>
            <phase>integration-test</phase>
            <configuration>
              <systemPropertyVariables>
                <android.jar>${project.build.directory}/${project.build.finalName}.jar</android.jar>
              </systemPropertyVariables>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
