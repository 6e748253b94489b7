package dev.dockslip.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.Application;
import dev.dockslip.server.ScriptedApplication;
import dev.dockslip.server.TestJar;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApplicationSourceTest {
  private static final Map<String, String> PROPERTIES =
      Map.of(ScriptedApplication.SERVICE_URL_PROPERTY, "http://127.0.0.1");

  @TempDir Path directory;

  @Test
  void versionDependsOnContentAndNotOnPath() throws IOException {
    Path first = writeJar("first.jar", "1");
    Path second = writeJar("second.jar", "2");
    Path copyDirectory = Files.createDirectory(directory.resolve("copy"));
    Files.copy(first, copyDirectory.resolve("renamed.jar"));

    Application upgraded = loadApplication(second, copyDirectory, second);

    assertThat(upgraded.otherVersions())
        .containsOnlyKeys(loadApplication(first).version())
        .doesNotContainKey(upgraded.version());
  }

  @Test
  void errorNamesMissingOtherJar() throws IOException {
    Path jar = writeJar("first.jar", "1");

    assertThatThrownBy(() -> loadApplication(jar, directory.resolve("old.jar")))
        .hasMessageContainingAll("application.other-jars", "old.jar", "no such file");
  }

  @Test
  void librariesOfTheManifestAreRequiredAndPartOfTheVersion() throws IOException {
    Path jar =
        new TestJar(directory.resolve("main.jar"))
            .addText("META-INF/MANIFEST.MF", "Class-Path: my%20library.jar\n")
            .writeFile();

    assertThatThrownBy(() -> loadApplication(jar))
        .hasMessageContainingAll("Class-Path", "my library.jar is not a file");

    writeJar("my library.jar", "1");
    String firstVersion = loadApplication(jar).version();
    writeJar("my library.jar", "2");
    assertThat(loadApplication(jar).version()).isNotEqualTo(firstVersion);
  }

  /** Format 1 named a version by its main jar alone. */
  @Test
  void jarWithLibrariesAlsoRunsUnderTheHashOfFormat1() throws Exception {
    writeJar("library.jar", "1");
    Path jar =
        new TestJar(directory.resolve("main.jar"))
            .addText("META-INF/MANIFEST.MF", "Class-Path: library.jar\n")
            .writeFile();
    String format1Version =
        HexFormat.of()
            .formatHex(MessageDigest.getInstance("SHA-256").digest(Files.readAllBytes(jar)), 0, 6);

    Application application = loadApplication(jar);
    Application nextApplication = loadApplication(writeJar("next.jar", "2"), jar);

    assertThat(application.otherVersions()).as("other versions").containsOnlyKeys(format1Version);
    assertThat(application.otherVersions().get(format1Version).keyTypes())
        .isSameAs(application.keyTypes());
    assertThat(nextApplication.otherVersions())
        .containsOnlyKeys(format1Version, application.version());
  }

  @Test
  void errorNamesUnsupportedLayout() throws IOException {
    assertThatThrownBy(() -> loadApplication(directory)).hasMessageContaining("has no .jar file");
    Path jar = createJar("boot.jar").addText("BOOT-INF/classes/", "").writeFile();
    assertThatThrownBy(() -> loadApplication(jar)).hasMessageContaining("repackage");
  }

  @Test
  void errorNamesRootCauseOfProviderFailure() throws IOException {
    Path jar =
        new TestJar(directory.resolve("main.jar"))
            .declareProvider("Main")
            .addSource(
                "Main",
                """
        import dev.dockslip.api.*;
        public class Main implements ApplicationProvider {
          public Application createApplication(java.util.Map<String, String> properties) {
            throw new IllegalStateException("no bean", new Error(new Exception("no database")));
          }
        }
        """)
            .writeFile();

    assertThatThrownBy(() -> loadApplication(jar))
        .hasMessageContainingAll("no bean", "no database", "Main.java:4");
  }

  private static Application loadApplication(Path jar, Path... otherJars) {
    return new ApplicationSource(jar, List.of(otherJars), null, PROPERTIES).loadApplication();
  }

  private Path writeJar(String name, String comment) throws IOException {
    return createJar(name).addText("comment.txt", comment).writeFile();
  }

  private TestJar createJar(String name) throws IOException {
    return new TestJar(directory.resolve(name))
        .addTestClasses()
        .declareProvider(ScriptedApplication.class.getName());
  }
}
