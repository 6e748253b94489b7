package dev.dockslip.server.startup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cache is used only while it is intact, and the JDK and the jars are those of its training. */
final class AotCacheTest {
  private static final String OPTION_PREFIX = "-XX:AOTCache=";

  @TempDir Path directory;

  private Path modulesFile;
  private Path jar;
  private Path cacheFile;

  @BeforeEach
  void installCache() throws IOException {
    modulesFile = Files.createDirectories(directory.resolve("jdk/lib")).resolve("modules");
    Files.writeString(modulesFile, "modules");
    jar = Files.writeString(directory.resolve("server.jar"), "version 1");
    assertThat(openCache().findJvmOption()).isEmpty();
    Files.createDirectory(openCache().getDirectory());
    cacheFile = installFile();
  }

  @Test
  void damagedFileIsNotUsed() throws IOException {
    assertThat(cacheFile).hasContent("classes");
    Files.writeString(cacheFile, "clashes");
    assertThat(openCache().findJvmOption()).isEmpty();
  }

  @Test
  void jarWithOtherContentsButTheSameSizeAndTimeNeedsAnotherCache() throws IOException {
    FileTime time = Files.getLastModifiedTime(jar);
    Files.setLastModifiedTime(Files.writeString(jar, "version 2"), time);
    assertThat(openCache().findJvmOption()).isEmpty();
  }

  @Test
  void jarWithAnotherTimeNeedsAnotherCache() throws IOException {
    Files.setLastModifiedTime(jar, FileTime.fromMillis(0));
    assertThat(openCache().findJvmOption()).isEmpty();
  }

  @Test
  void cacheOfAnUpdatedJdkReplacesTheEarlierOne() throws IOException {
    Files.writeString(modulesFile, "updated modules");
    assertThat(openCache().findJvmOption()).isEmpty();
    assertThat(installFile()).exists();
    assertThat(cacheFile).doesNotExist();
  }

  @Test
  void classPathWithADirectoryGetsNoCache() {
    Path unusedDirectory = directory.resolve("unused");
    assertThat(AotCacheBuilder.prepareJvmOptions(unusedDirectory)).isEmpty();
    assertThat(unusedDirectory).doesNotExist();
  }

  private Path installFile() throws IOException {
    openCache().installFile(Files.writeString(directory.resolve("new-file"), "classes"));
    String option = openCache().findJvmOption().orElseThrow();
    assertThat(option).startsWith(OPTION_PREFIX);
    return Path.of(option.substring(OPTION_PREFIX.length()));
  }

  private AotCache openCache() throws IOException {
    return new AotCache(directory.resolve("cache"), directory.resolve("jdk"), List.of(jar));
  }
}
