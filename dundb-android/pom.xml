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
  <description>The client for Android, with its native libraries, R8 rules and background sync.</description>

  <properties>
    <!-- A second build would otherwise embed the dependencies in the first build's result. -->
    <maven.jar.forceCreation>true</maven.jar.forceCreation>
    <baseline.profile>${project.build.directory}/baseline-prof.txt</baseline.profile>
    <aar.directory>${project.build.directory}/aar</aar.directory>
    <robolectric.directory>${project.build.directory}/robolectric</robolectric.directory>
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
    <!-- Android 15's framework, to which Robolectric's shadows refer. The tests also run on API level 26. -->
    <dependency>
      <groupId>org.robolectric</groupId>
      <artifactId>android-all</artifactId>
      <version>15-robolectric-14663667-2</version>
      <scope>provided</scope>
    </dependency>
    <!-- Only an app that uses AndroidSync needs it. -->
    <dependency>
      <groupId>androidx.work</groupId>
      <artifactId>work-runtime</artifactId>
      <version>2.10.1</version>
      <type>aar</type>
      <scope>provided</scope>
    </dependency>
    <!-- Only Gradle finds these annotations of WorkManager by itself. -->
    <dependency>
      <groupId>androidx.annotation</groupId>
      <artifactId>annotation-jvm</artifactId>
      <version>1.6.0</version>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>org.robolectric</groupId>
      <artifactId>robolectric</artifactId>
      <version>4.18.1</version>
      <scope>test</scope>
    </dependency>
    <!-- Robolectric's runner is one of JUnit 4. -->
    <dependency>
      <groupId>org.junit.vintage</groupId>
      <artifactId>junit-vintage-engine</artifactId>
      <scope>test</scope>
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
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.8.1</version>
        <executions>
          <!-- Android 8 and 14, which Robolectric would otherwise download without Maven's settings. -->
          <execution>
            <id>copy-android-versions</id>
            <phase>pre-integration-test</phase>
            <goals><goal>copy</goal></goals>
            <configuration>
              <skip>${skipTests}</skip>
              <outputDirectory>${robolectric.directory}</outputDirectory>
              <artifactItems>
                <artifactItem>
                  <groupId>org.robolectric</groupId>
                  <artifactId>android-all-instrumented</artifactId>
                  <version>8.0.0_r4-robolectric-r1-i7</version>
                </artifactItem>
                <artifactItem>
                  <groupId>org.robolectric</groupId>
                  <artifactId>android-all-instrumented</artifactId>
                  <version>14-robolectric-10818077-i7</version>
                </artifactItem>
              </artifactItems>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <!-- The default class path lacks WorkManager's extracted classes. -->
      <plugin>
        <artifactId>maven-javadoc-plugin</artifactId>
        <configuration><additionalOptions>-classpath '${javadoc.classpath}'</additionalOptions></configuration>
      </plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration><excludes><exclude>androidx/**</exclude></excludes></configuration>
      </plugin>
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
        <version>3.1.0</version>
        <executions>
          <!-- Maven puts no AAR on a class path. -->
          <execution>
            <id>extract-aar-classes</id>
            <phase>process-resources</phase>
            <goals><goal>run</goal></goals>
            <configuration>
              <exportAntProperties>true</exportAntProperties>
              <target>
                <pathconvert property="javadoc.classpath" refid="maven.compile.classpath" dirsep="/"/>
                <macrodef name="extract">
                  <attribute name="aar"/>
                  <attribute name="dest" default="${project.build.testOutputDirectory}"/>
                  <sequential>
                    <unzip src="@{aar}" dest="${aar.directory}"><patternset includes="classes.jar"/></unzip>
                    <unzip src="${aar.directory}/classes.jar" dest="@{dest}"><patternset includes="androidx/**"/></unzip>
                  </sequential>
                </macrodef>
                <extract aar="${androidx.work:work-runtime:aar}" dest="${project.build.outputDirectory}"/>
                <extract aar="${androidx.arch.core:core-runtime:aar}"/>
                <extract aar="${androidx.core:core:aar}"/>
                <extract aar="${androidx.lifecycle:lifecycle-livedata-core:aar}"/>
                <extract aar="${androidx.room:room-ktx:aar}"/>
                <extract aar="${androidx.room:room-runtime:aar}"/>
                <extract aar="${androidx.sqlite:sqlite:aar}"/>
                <extract aar="${androidx.sqlite:sqlite-framework:aar}"/>
                <extract aar="${androidx.test:monitor:aar}"/>
                <extract aar="${androidx.test.espresso:espresso-idling-resource:aar}"/>
                <extract aar="${androidx.tracing:tracing:aar}"/>
              </target>
            </configuration>
          </execution>
          <!-- The Android Gradle plugin packages the files under lib/ABI of a jar as native libraries. -->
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
                <robolectric.offline>true</robolectric.offline>
                <robolectric.dependency.dir>${robolectric.directory}</robolectric.dependency.dir>
              </systemPropertyVariables>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
