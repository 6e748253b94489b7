package dev.dockslip.server.cli;

import dev.dockslip.server.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.lang.model.SourceVersion;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Creates a Maven project from the files in the resource directory {@code template}. */
@Command(name = "new", description = "Create a Maven project with a handler and its tests.")
final class NewCommand implements Callable<Integer> {
  /** The Maven repository of Dockslip's artifacts. The launch script sets it. */
  static final String REPOSITORY_PROPERTY = "dockslip.repository";

  private static final Pattern ARTIFACT_ID = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_.-]*");

  record Result(String directory, String jar) {}

  @Parameters(
      paramLabel = "DIRECTORY",
      description = "A new or empty directory. Its name becomes the artifact id.")
  Path requestedDirectory = Path.of("");

  @Option(
      names = "--package",
      paramLabel = "NAME",
      description = "The Java package and Maven group id (default: ${DEFAULT-VALUE}).")
  String packageName = "com.example";

  @Mixin OutputFormat output = new OutputFormat();

  @Override
  public Integer call() throws IOException {
    Path directory = requestedDirectory.toAbsolutePath().normalize();
    String name = String.valueOf(directory.getFileName());
    checkArguments(directory, name);
    Path repository = Path.of(System.getProperty(REPOSITORY_PROPERTY, "repository"));
    String version = readVersion(repository);

    String packagePath = packageName.replace('.', '/');
    for (Map.Entry<String, String> file :
        List.of(
            Map.entry("pom.xml", "pom.xml"),
            Map.entry("README.md", "README.md"),
            Map.entry("gitignore", ".gitignore"),
            Map.entry(
                "providers",
                "src/main/resources/META-INF/services/dev.dockslip.api.ApplicationProvider"),
            Map.entry(
                "ShipmentApplication.java",
                "src/main/java/" + packagePath + "/ShipmentApplication.java"),
            Map.entry(
                "ShipmentHandler.java", "src/main/java/" + packagePath + "/ShipmentHandler.java"),
            Map.entry("UpdateCounter.java", "src/main/java/" + packagePath + "/UpdateCounter.java"),
            Map.entry(
                "ShipmentHandlerTest.java",
                "src/test/java/" + packagePath + "/ShipmentHandlerTest.java"))) {
      Files.writeString(
          createParent(directory.resolve(file.getValue())),
          Resources.readText("template/" + file.getKey() + ".txt")
              .replace("@PACKAGE@", packageName)
              .replace("@NAME@", name)
              .replace("@VERSION@", version));
    }
    copyRepository(repository, directory.resolve("dockslip-repository"));

    String jar = "target/" + name + ".jar";
    output.printResult(
        new Result(directory.toString(), directory.resolve(jar).toString()),
        List.of(
            "Created " + directory + ". In that directory, run:",
            "  JAVA_HOME='" + System.getProperty("java.home") + "' mvn package",
            "  dockslip cluster up --app " + jar));
    return 0;
  }

  private void checkArguments(Path directory, String name) throws IOException {
    if (!SourceVersion.isName(packageName) || !ARTIFACT_ID.matcher(packageName).matches()) {
      throw new IllegalArgumentException(
          "--package is '"
              + packageName
              + "'; expected a Java package name in ASCII, such as com.example");
    }
    if (!ARTIFACT_ID.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "the directory's name is '"
              + name
              + "'; expected a Maven artifact id: ASCII letters, digits, '-', '_' and '.'");
    }
    if (Files.exists(directory)
        && !(Files.isDirectory(directory)
            && listNames(directory).stream().allMatch(".git"::equals))) {
      throw new IllegalArgumentException(directory + " exists and is not an empty directory");
    }
  }

  private static String readVersion(Path repository) throws IOException {
    return listNames(repository.resolve("dev/dockslip/dockslip-api")).stream()
        .filter(name -> !name.startsWith("maven-metadata"))
        .findFirst()
        .orElseThrow(
            () -> new IllegalStateException(repository + " has no version of dockslip-api"));
  }

  /** Leaves out the Javadoc, which IDEs take from the sources. */
  private static void copyRepository(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        if (!file.getFileName().toString().contains("-javadoc.jar")) {
          Files.copy(file, createParent(target.resolve(source.relativize(file))));
        }
      }
    }
  }

  private static List<String> listNames(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.map(entry -> entry.getFileName().toString()).toList();
    }
  }

  private static Path createParent(Path file) throws IOException {
    Files.createDirectories(file.resolveSibling(""));
    return file;
  }
}
