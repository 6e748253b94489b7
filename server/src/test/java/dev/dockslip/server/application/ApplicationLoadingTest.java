package dev.dockslip.server.application;

import static java.lang.constant.ConstantDescs.CD_int;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.testsupport.ExpectedFailure;
import java.io.IOException;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.function.Consumer;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApplicationLoadingTest {
  @TempDir Path directory;

  @BeforeEach
  void writeApplicationJar() throws IOException {
    Files.createDirectory(directory.resolve("lib"));
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, "lib/library.jar");
    new JarOutputStream(Files.newOutputStream(directory.resolve("main.jar")), manifest).close();
  }

  @Test
  @ExpectedFailure(bugs = "APP-F12", message = "version after the library changed")
  void versionOfDirectoryCoversClassPathLibraries() throws IOException {
    writeLibrary(type -> type.withField("oldField", CD_int, 0));
    String oldVersion = ApplicationJars.findJars(directory).computeVersion();

    writeLibrary(type -> type.withField("newField", CD_int, 0));

    assertThat(ApplicationJars.findJars(directory).computeVersion())
        .as("version after the library changed")
        .isNotEqualTo(oldVersion);
  }

  @Test
  @ExpectedFailure(bugs = "APP-F17", message = "newField")
  void ignoresLibraryThatReplacesTheHashedOne() throws Exception {
    writeLibrary(type -> type.withField("oldField", CD_int, 0));
    ClassLoader loader = createLoader();

    writeLibrary(type -> type.withField("newField", CD_int, 0));

    assertThat(loader.loadClass("Library").getDeclaredFields())
        .extracting(Field::getName)
        .containsExactly("oldField");
  }

  private ClassLoader createLoader() throws IOException {
    return ApplicationClassLoader.createForJars(
        ApplicationJars.findJars(directory.resolve("main.jar")));
  }

  private void writeLibrary(Consumer<ClassBuilder> definition) throws IOException {
    Path file = directory.resolve("library.tmp");
    try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(file))) {
      jar.putNextEntry(new JarEntry("Library.class"));
      jar.write(ClassFile.of().build(ClassDesc.of("Library"), definition));
    }
    Files.move(file, directory.resolve("lib/library.jar"), StandardCopyOption.ATOMIC_MOVE);
  }
}
