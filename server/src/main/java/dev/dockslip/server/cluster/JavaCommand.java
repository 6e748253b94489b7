package dev.dockslip.server.cluster;

import dev.dockslip.server.Resources;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Builds the command line of a JVM like this one. */
public final class JavaCommand {
  /** The heap of a node in benchmarks and fault runs, whatever the machine. */
  public static final int REFERENCE_HEAP_MEBIBYTES = 4096;

  static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");

  private JavaCommand() {}

  /**
   * Returns a command that runs {@code mainClass} on this JVM's class path.
   *
   * @param jvmOptions follow the standard options, and so override them. A collector other than G1
   *     also needs {@code -XX:-UseG1GC}
   */
  public static List<String> create(
      List<String> jvmOptions,
      List<Path> extraClasspath,
      String mainClass,
      List<String> arguments) {
    StringBuilder classpath = new StringBuilder(System.getProperty("java.class.path"));
    extraClasspath.forEach(entry -> classpath.append(File.pathSeparator).append(entry));
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(readOptions("jvm.options"));
    if (IS_LINUX) {
      command.addAll(readOptions("jvm-linux.options"));
    }
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", classpath.toString(), mainClass));
    command.addAll(arguments);
    return command;
  }

  /**
   * Returns the options that {@code dockslip server} adds, with a heap of {@link
   * #REFERENCE_HEAP_MEBIBYTES} instead of half the machine.
   */
  public static List<String> readNodeOptions() {
    List<String> options = new ArrayList<>(readOptions("jvm-node.options"));
    options.add("-Xmx" + REFERENCE_HEAP_MEBIBYTES + "m");
    return options;
  }

  private static List<String> readOptions(String fileName) {
    return Resources.readText(fileName)
        .lines()
        .map(line -> line.replace("\"", ""))
        .filter(line -> line.startsWith("-"))
        .toList();
  }
}
