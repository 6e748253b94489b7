package dev.dockslip.server.cli;

import static java.util.stream.Collectors.joining;

import dev.dockslip.server.Resources;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Stream;

/** The layout of the distribution archive, with the real scripts and this JVM's class path. */
final class Installation {
  private final Path directory;

  Installation(Path directory) throws IOException {
    this.directory = directory;
    Files.createDirectories(directory.resolve("bin"));
    for (String script : List.of("bin/dockslip", "bin/common.sh")) {
      Files.copy(
          Path.of("..", script), directory.resolve(script), StandardCopyOption.COPY_ATTRIBUTES);
    }
    Path optionsDirectory = Files.createDirectories(directory.resolve("conf"));
    for (String name : List.of("jvm.options", "jvm-linux.options", "jvm-node.options")) {
      Files.writeString(optionsDirectory.resolve(name), Resources.readText(name));
    }
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest
        .getMainAttributes()
        .put(
            Attributes.Name.CLASS_PATH,
            Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(joining(" ")));
    Path jar = Files.createDirectories(directory.resolve("lib/server")).resolve("class-path.jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
  }

  /** Runs a bash script, stored as UTF-8, in the installation and without locale variables. */
  CommandResult runScript(String script) throws IOException, InterruptedException {
    Path outputFile = directory.resolve("output");
    Path errorFile = directory.resolve("error-output");
    ProcessBuilder builder =
        new ProcessBuilder(
                "bash", "-e", Files.writeString(directory.resolve("script"), script).toString())
            .directory(directory.toFile())
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile());
    builder.environment().keySet().removeIf(name -> name.matches("LANG|LC_.*"));
    int exitStatus = builder.start().waitFor();
    return new CommandResult(exitStatus, Files.readString(outputFile), Files.readString(errorFile));
  }
}
