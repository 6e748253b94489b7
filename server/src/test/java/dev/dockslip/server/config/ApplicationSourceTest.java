package dev.dockslip.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.Application;
import dev.dockslip.api.ApplicationProvider;
import dev.dockslip.server.ScriptedApplication;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApplicationSourceTest {
  private static final Map<String, String> PROPERTIES =
      Map.of(ScriptedApplication.SERVICE_URL_PROPERTY, "http://127.0.0.1");

  @TempDir Path directory;

  private final ClassLoader originalLoader = Thread.currentThread().getContextClassLoader();

  @AfterEach
  void restoreClassLoader() {
    Thread.currentThread().setContextClassLoader(originalLoader);
  }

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

  private static Application loadApplication(Path jar, Path... otherJars) {
    return new ApplicationSource(jar, List.of(otherJars), null, PROPERTIES).loadApplication();
  }

  private Path writeJar(String name, String comment) throws IOException {
    try (JarOutputStream jar =
        new JarOutputStream(Files.newOutputStream(directory.resolve(name)))) {
      jar.putNextEntry(new JarEntry("META-INF/services/" + ApplicationProvider.class.getName()));
      jar.write((ScriptedApplication.class.getName() + " # " + comment).getBytes(UTF_8));
    }
    return directory.resolve(name);
  }
}
