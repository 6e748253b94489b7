package dev.dockslip.server.application;

import static dev.dockslip.server.Conditions.awaitResult;
import static java.lang.constant.ConstantDescs.CD_int;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Field;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HexFormat;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApplicationLoadingTest {
  private static final HexFormat HEX = HexFormat.of();

  @TempDir Path directory;

  @BeforeEach
  void writeApplicationJar() throws IOException {
    Files.createDirectory(directory.resolve("lib"));
    writeJarWithClassPath(directory.resolve("main.jar"), "lib/library.jar");
  }

  @Test
  void versionOfDirectoryCoversClassPathLibraries() throws IOException {
    writeLibrary(type -> type.withField("oldField", CD_int, 0));
    String oldVersion = ApplicationJars.findJars(directory).computeVersion();

    writeLibrary(type -> type.withField("newField", CD_int, 0));

    assertThat(ApplicationJars.findJars(directory).computeVersion())
        .as("version after the library changed")
        .isNotEqualTo(oldVersion);
  }

  @Test
  void ignoresLibraryThatReplacesTheHashedOne() throws Exception {
    writeLibrary(type -> type.withField("oldField", CD_int, 0));
    ClassLoader loader = createLoader();

    writeLibrary(type -> type.withField("newField", CD_int, 0));

    assertThat(loader.loadClass("Library").getDeclaredFields())
        .extracting(Field::getName)
        .containsExactly("oldField");
  }

  @Test
  void versionCoversLibrariesOfLibraries() throws IOException {
    Path outerJar = directory.resolve("outer.jar");
    writeJarWithClassPath(outerJar, "middle.jar");
    writeJarWithClassPath(directory.resolve("middle.jar"), "absent.jar outer.jar lib/library.jar");
    writeLibrary(type -> type.withField("oldField", CD_int, 0));
    String oldVersion = ApplicationJars.findJars(outerJar).computeVersion();

    writeLibrary(type -> type.withField("newField", CD_int, 0));

    assertThat(ApplicationJars.findJars(outerJar).computeVersion())
        .as("version after the library changed")
        .isNotEqualTo(oldVersion);
  }

  @Test
  void readsResourcesOfTheHashedLibrary() throws IOException {
    writeLibrary(type -> type.withField("oldField", CD_int, 0));
    ClassLoader loader = createLoader();

    writeLibrary(type -> type.withField("newField", CD_int, 0));

    try (InputStream input = loader.getResourceAsStream("Library.class")) {
      assertThat(new String(input.readAllBytes(), StandardCharsets.ISO_8859_1))
          .contains("oldField");
    }
  }

  @Test
  void refusesClassOfLibraryThatWasOverwrittenInPlace() throws IOException {
    Path library = directory.resolve("lib/library.jar");
    writeLibrary(type -> type.withField("newLongerField", CD_int, 0));
    byte[] newBytes = Files.readAllBytes(library);
    writeLibrary(type -> type.withField("oldField", CD_int, 0));
    ClassLoader loader = createLoader();

    Files.write(library, newBytes);

    assertThatThrownBy(() -> loader.loadClass("Library"))
        .isInstanceOf(ClassNotFoundException.class)
        .hasMessageContaining("has been overwritten");
  }

  @Test
  void loadsMethodWhoseTableNamesAnUnusedLocalVariable() throws Exception {
    writeLibrary(
        type ->
            type.withFlags(ClassFile.ACC_PUBLIC)
                .withMethodBody(
                    "getArgument",
                    MethodTypeDesc.of(CD_int, CD_int),
                    ClassFile.ACC_PUBLIC | ClassFile.ACC_STATIC,
                    code ->
                        code.localVariable(1, "unused", CD_int, code.startLabel(), code.endLabel())
                            // A method of up to five bytes would be left unchanged.
                            .nop()
                            .nop()
                            .iconst_0()
                            .istore(1)
                            .iload(0)
                            .ireturn()),
        // Replaces iconst_0, istore_1 with iconst_0, pop.
        bytes -> HEX.parseHex(HEX.formatHex(bytes).replace("033c1aac", "03571aac")));

    Class<?> library = createLoader().loadClass("Library");

    assertThat(library.getMethod("getArgument", int.class).invoke(null, 7)).isEqualTo(7);
  }

  @Test
  void workStealingThreadHasTheLoaderOfTheApplication() throws Exception {
    ClassLoader loader = ApplicationClassLoader.createForClassPath();
    Callable<?> task =
        (Callable<?>)
            loader.loadClass(ContextLoaderTask.class.getName()).getConstructor().newInstance();

    try (ExecutorService pool = Executors.newWorkStealingPool(1)) {
      CompletableFuture<Object> result = new CompletableFuture<>();
      // Waiting for the pool's own future could run the task on this thread.
      var _ = pool.submit(() -> result.complete(task.call()));
      assertThat(awaitResult(result)).as("context class loader").isSameAs(loader);
    }
  }

  public static final class ContextLoaderTask implements Callable<ClassLoader> {
    @Override
    public ClassLoader call() {
      return Thread.currentThread().getContextClassLoader();
    }
  }

  private static void writeJarWithClassPath(Path file, String classPath) throws IOException {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, classPath);
    new JarOutputStream(Files.newOutputStream(file), manifest).close();
  }

  private ClassLoader createLoader() throws IOException {
    return ApplicationClassLoader.createForJars(
        ApplicationJars.findJars(directory.resolve("main.jar")));
  }

  private void writeLibrary(Consumer<ClassBuilder> definition) throws IOException {
    writeLibrary(definition, UnaryOperator.identity());
  }

  private void writeLibrary(Consumer<ClassBuilder> definition, UnaryOperator<byte[]> patch)
      throws IOException {
    Path file = directory.resolve("library.tmp");
    try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(file))) {
      jar.putNextEntry(new JarEntry("Library.class"));
      jar.write(patch.apply(ClassFile.of().build(ClassDesc.of("Library"), definition)));
    }
    Files.move(file, directory.resolve("lib/library.jar"), StandardCopyOption.ATOMIC_MOVE);
  }
}
