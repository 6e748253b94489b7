package dev.dockslip.verification.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The dependencies between modules, and the conditions under which simulation is deterministic. */
class ArchitectureTest {
  private static final String RUN_GUARD = "dev.dockslip.engine.invocation.RunGuard";
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.dockslip");

  private static final Pattern THREAD_OR_IO_CLASS =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.(Thread|ProcessBuilder)\\b.*",
              "java\\.util\\.(Timer|TimerTask)",
              "java\\.util\\.concurrent\\.(Executors|\\w*ExecutorService|\\w*PoolExecutor|ForkJoin\\w+|locks\\.LockSupport)",
              "java\\.net\\.(\\w*Socket\\w*|InetAddress|URL|http\\..*)",
              "java\\.nio\\.(channels|file)\\..*",
              "java\\.io\\.(RandomAccess)?File\\w*",
              "io\\.netty\\..*",
              "org\\.rocksdb\\..*"));

  private static final Pattern CLOCK_OR_RANDOM_SOURCE =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode)\\(.*",
              "java\\.time\\.\\w+\\.(now|system\\w*|tick\\w+)\\(.*",
              "java\\.lang\\.Math\\.random\\(\\)",
              "java\\.util\\.UUID\\.randomUUID\\(\\)",
              "java\\.util\\.(Date|Random|SplittableRandom)\\.<init>\\(\\)",
              "java\\.util\\.concurrent\\.ThreadLocalRandom\\..*",
              "java\\.security\\.SecureRandom\\..*",
              "java\\.util\\.concurrent\\.CompletableFuture\\.(\\w+Async|\\w+Timeout|delayedExecutor)\\(.*",
              ".*\\.parallel(Stream)?\\(\\)"));

  @ParameterizedTest
  @CsvSource({
    "api,      ''",
    "protocol, ''",
    "raft,     ''",
    "client,   api protocol",
    "storage,  raft",
    "engine,   api protocol raft storage",
    "testkit,  api protocol raft storage engine",
    "archive,  protocol raft storage engine",
    "server,   api protocol storage engine archive testkit client",
    "kafka,    api protocol client server",
    "examples, api protocol client"
  })
  void moduleUsesOnlyItsDependencies(String module, String dependencies) {
    String[] allowedPackages =
        Stream.of((module + " " + dependencies).strip().split(" "))
            .map(ArchitectureTest::getPackagePattern)
            .toArray(String[]::new);

    noClasses()
        .that()
        .resideInAPackage(getPackagePattern(module))
        .should()
        .dependOnClassesThat(
            resideInAnyPackage("dev.dockslip..").and(resideInAnyPackage(allowedPackages).negate()))
        .check(CLASSES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"raft", "engine", "protocol", "archive.upload", "archive.restore"})
  void simulatedModuleUsesNoThreadsSocketsOrFiles(String module) {
    createIoRule(module).check(CLASSES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"raft", "engine", "protocol", "archive.upload", "archive.restore"})
  void simulatedModuleUsesNoSystemClockOrUnseededRandomness(String module) {
    createClockRule(module).check(CLASSES);
  }

  @Test
  void runGuardOnlyIdentifiesItsThread() {
    assertThat(CLASSES.get(RUN_GUARD).getAccessesFromSelf())
        .filteredOn(
            access -> THREAD_OR_IO_CLASS.matcher(access.getTargetOwner().getName()).matches())
        .map(JavaAccess::getName)
        .isNotEmpty()
        .isSubsetOf("currentThread", "equals", "getName");
  }

  @Test
  void kafkaConnectorsUseServerOnlyForCommandLineAndSettings() {
    noClasses()
        .that()
        .resideInAPackage("dev.dockslip.kafka")
        .should()
        .dependOnClassesThat(
            resideInAnyPackage("dev.dockslip.server..")
                .and(resideInAnyPackage("..server.cli", "..server.config").negate()))
        .check(CLASSES);
  }

  @Test
  void rulesDetectWhatServerUses() {
    assertThat(createIoRule("server").evaluate(CLASSES).getFailureReport().toString())
        .contains("java.lang.Thread", "java.net.ServerSocket", "io.netty");
    assertThat(createClockRule("server").evaluate(CLASSES).getFailureReport().toString())
        .contains("nanoTime", "Instant.now", "randomUUID");
  }

  private static ArchRule createIoRule(String module) {
    return noClasses()
        .that()
        .resideInAPackage(getPackagePattern(module))
        .and()
        .doNotHaveFullyQualifiedName(RUN_GUARD)
        .should()
        .dependOnClassesThat(
            describe(
                "start threads or do I/O",
                (JavaClass type) -> THREAD_OR_IO_CLASS.matcher(type.getName()).matches()));
  }

  private static ArchRule createClockRule(String module) {
    return noClasses()
        .that()
        .resideInAPackage(getPackagePattern(module))
        .should()
        .accessTargetWhere(
            describe(
                "is nondeterministic",
                (JavaAccess<?> access) ->
                    CLOCK_OR_RANDOM_SOURCE.matcher(access.getTarget().getFullName()).matches()));
  }

  private static String getPackagePattern(String module) {
    return "dev.dockslip." + module + "..";
  }
}
