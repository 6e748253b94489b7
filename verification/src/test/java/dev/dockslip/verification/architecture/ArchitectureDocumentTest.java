package dev.dockslip.verification.architecture;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchitectureDocumentTest {
  /** Matches {@code Class} and {@code Class.member} in backticks. */
  private static final Pattern CODE_NAME = Pattern.compile("`([A-Z][a-z]\\w*(?:\\.\\w+)?)`");

  @Test
  void namesOnlyExistingClassesAndMembers() throws IOException {
    Set<String> existingNames =
        new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages("dev.dockslip")
                .stream()
                .flatMap(ArchitectureDocumentTest::listNames)
                .collect(toSet());

    List<String> documentedNames =
        CODE_NAME
            .matcher(Files.readString(Path.of("../docs/architecture.md")))
            .results()
            .map(match -> match.group(1))
            .toList();

    assertThat(documentedNames).isNotEmpty();
    assertThat(documentedNames).filteredOn(name -> !existingNames.contains(name)).isEmpty();
  }

  private static Stream<String> listNames(JavaClass type) {
    return Stream.concat(
        Stream.of(type.getSimpleName()),
        type.getMembers().stream().map(member -> type.getSimpleName() + "." + member.getName()));
  }
}
