package dev.dockslip.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveSettingsTest {
  private static final Path BASE_DIRECTORY = Path.of("/etc/dockslip");

  @ParameterizedTest
  @CsvSource({
    "/mnt/backup/,               /mnt/backup",
    "../backup,                  /etc/backup",
    "file:///mnt/my%20backup,    /mnt/my backup",
    "s3://bucket,                s3://bucket/",
    "s3://bucket/,               s3://bucket/",
    "S3://bucket/Fleet/prod/,    s3://bucket/Fleet/prod/"
  })
  void uriNamesAStore(String uri, String expectedStore) {
    assertThat(parseSettings(Map.of("archive.uri", uri)).openStore()).hasToString(expectedStore);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "https://bucket.example.com",
        "s3://",
        "s3:/bucket",
        "s3://bucket//a",
        "file:a",
        "s3://bucket--usw2-az1--x-s3"
      })
  void otherUriIsRefused(String uri) {
    assertThatThrownBy(() -> parseSettings(Map.of("archive.uri", uri)))
        .hasMessageStartingWith("setting archive.uri = " + uri);
  }

  @Test
  void incompleteSettingsAreRefused() {
    assertThatThrownBy(() -> parseSettings(Map.of("archive.s3.region", "eu-west-1")))
        .hasMessageContaining("archive.uri is missing");
    assertThatThrownBy(
            () ->
                parseSettings(
                    Map.of("archive.uri", "s3://bucket", "archive.s3.access-key-id", "a")))
        .hasMessageContaining("must be given together");
  }

  @Test
  void secretIsNotPrinted() {
    assertThat(
            parseSettings(
                    Map.of(
                        "archive.uri", "s3://bucket",
                        "archive.s3.access-key-id", "id",
                        "archive.s3.secret-access-key", "hidden"))
                .toString())
        .doesNotContain("hidden");
  }

  @Test
  void refusedSecretIsNotPrinted() {
    assertThatThrownBy(
            () ->
                parseSettings(
                    Map.of(
                        "archive.uri",
                        "s3://bucket",
                        "archive.s3.access-key-id",
                        "id",
                        "archive.s3.secret-access-key",
                        "\"hidden\"")))
        .hasMessageContaining("archive.s3.secret-access-key: expected a value without quotes")
        .hasMessageNotContaining("hidden");
  }

  private static ArchiveSettings parseSettings(Map<String, String> settings) {
    return ArchiveSettings.parseSettings(
        new SettingsReader(settings), BASE_DIRECTORY, /* erasureDeadline= */ null);
  }
}
