package dev.dockslip.server.cli;

import static dev.dockslip.server.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The command's arguments. bin/test-tutorial builds and deploys a created project. */
class NewCommandTest {
  @TempDir Path repository;
  @TempDir Path directory;

  @BeforeEach
  void createRepository() throws IOException {
    Path version = Files.createDirectories(repository.resolve("dev/dockslip/dockslip-api/1.2.3"));
    Files.createFile(version.resolve("dockslip-api-1.2.3.jar"));
    System.setProperty(NewCommand.REPOSITORY_PROPERTY, repository.toString());
  }

  @AfterEach
  void clearProperty() {
    System.clearProperty(NewCommand.REPOSITORY_PROPERTY);
  }

  @Test
  void fillsAnEmptyGitRepository() throws IOException {
    Path project = directory.resolve("orders");
    Files.createDirectories(project.resolve(".git"));

    runCommand("new", project, "--package", "org.acme.orders").expectSuccess();

    assertThat(project.resolve("pom.xml"))
        .content()
        .contains(">orders<", ">org.acme.orders<", ">1.2.3<")
        .doesNotContain("@");
    assertThat(project.resolve("src/main/java/org/acme/orders/ShipmentHandler.java"))
        .content()
        .startsWith("package org.acme.orders;");
    assertThat(
            project.resolve(
                "dockslip-repository/dev/dockslip/dockslip-api/1.2.3/dockslip-api-1.2.3.jar"))
        .exists();
  }

  @Test
  void keepsExistingFiles() throws IOException {
    Path file = Files.writeString(directory.resolve("pom.xml"), "existing");

    runCommand("new", directory).expectError("is not an empty directory");
    runCommand("new", file).expectError("is not an empty directory");

    assertThat(file).hasContent("existing");
  }

  @Test
  void invalidNamesCreateNothing() {
    runCommand("new", directory.resolve("my app")).expectError("'my app'", "artifact id");
    runCommand("new", directory.resolve("app"), "--package", "com.new").expectError("'com.new'");

    assertThat(directory).isEmptyDirectory();
  }
}
