package dev.dockslip.server.containment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.server.application.ApplicationClassLoader;
import dev.dockslip.server.application.ApplicationJars;
import io.netty.buffer.ByteBuf;
import java.nio.file.Path;
import java.security.CodeSource;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.bouncycastle.util.Strings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class ClassRewriterTest {
  /** Picocli's class files predate stack maps. */
  @ParameterizedTest
  @ValueSource(classes = {CommandLine.class, ByteBuf.class})
  void rewrittenLibraryPassesVerification(Class<?> libraryClass) throws Exception {
    ClassLoader loader = ApplicationClassLoader.createForClassPath();
    String packagePath = libraryClass.getPackageName().replace('.', '/');
    try (JarFile jar = new JarFile(findJar(libraryClass).toFile())) {
      List<String> classNames =
          jar.stream()
              .map(JarEntry::getName)
              .filter(path -> path.matches(packagePath + "/[^/-]+\\.class"))
              .map(path -> path.replace(".class", "").replace('/', '.'))
              .toList();

      assertThat(classNames).hasSizeGreaterThan(100);
      for (String name : classNames) {
        assertThat(Class.forName(name, true, loader).getClassLoader()).isSameAs(loader);
      }
    }
  }

  @Test
  void classKeepsItsSignersAndPackageVersion() throws Exception {
    ClassLoader loader =
        ApplicationClassLoader.createForJars(ApplicationJars.findJars(findJar(Strings.class)));

    Class<?> rewritten = loader.loadClass(Strings.class.getName());

    assertThat(getCodeSource(rewritten).getCodeSigners()).isNotEmpty();
    assertThat(getCodeSource(rewritten)).isEqualTo(getCodeSource(Strings.class));
    assertThat(
            ApplicationClassLoader.createForClassPath()
                .loadClass(CommandLine.class.getName())
                .getPackage()
                .getImplementationVersion())
        .isEqualTo(CommandLine.VERSION);
  }

  private static Path findJar(Class<?> type) throws Exception {
    return Path.of(getCodeSource(type).getLocation().toURI());
  }

  private static CodeSource getCodeSource(Class<?> type) {
    return type.getProtectionDomain().getCodeSource();
  }
}
