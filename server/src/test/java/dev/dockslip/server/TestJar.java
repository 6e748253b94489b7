package dev.dockslip.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.ApplicationProvider;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/** Builds the jar of an application or a library. */
public final class TestJar {
  private final Path file;
  private final Map<String, byte[]> entries = new TreeMap<>();

  public TestJar(Path file) {
    this.file = file;
  }

  public TestJar addText(String path, String text) {
    entries.put(path, text.getBytes(UTF_8));
    return this;
  }

  public TestJar declareProvider(String className) {
    return addText("META-INF/services/" + ApplicationProvider.class.getName(), className);
  }

  /** Compiles {@code source} against the test class path, and adds its classes. */
  public TestJar addSource(String simpleName, String source) throws IOException {
    Path directory = Files.createTempDirectory(file.getParent(), "classes");
    Path sourceFile = Files.writeString(directory.resolve(simpleName + ".java"), source);
    String[] arguments = {
      "-cp",
      System.getProperty("java.class.path"),
      "-d",
      directory.toString(),
      sourceFile.toString()
    };
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
    return addClasses(directory);
  }

  /** Adds the classes of this module's tests. */
  public TestJar addTestClasses() throws IOException {
    return addClasses(
        Path.of(
            URI.create(
                TestJar.class.getProtectionDomain().getCodeSource().getLocation().toString())));
  }

  public Path writeFile() throws IOException {
    try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(file))) {
      for (Map.Entry<String, byte[]> entry : entries.entrySet()) {
        jar.putNextEntry(new JarEntry(entry.getKey()));
        jar.write(entry.getValue());
      }
    }
    return file;
  }

  private TestJar addClasses(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path classFile : files.filter(path -> path.toString().endsWith(".class")).toList()) {
        entries.put(directory.relativize(classFile).toString(), Files.readAllBytes(classFile));
      }
    }
    return this;
  }
}
