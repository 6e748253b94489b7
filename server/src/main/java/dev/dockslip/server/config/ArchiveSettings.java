package dev.dockslip.server.config;

import static java.util.Objects.requireNonNull;

import dev.dockslip.archive.store.DirectoryObjectStore;
import dev.dockslip.archive.store.ObjectStore;
import dev.dockslip.archive.store.S3ObjectStore;
import dev.dockslip.archive.store.TimeLimitedObjectStore;
import dev.dockslip.archive.upload.UploadSettings;
import dev.dockslip.client.PropertiesFile;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where and how a node archives its partitions.
 *
 * @param location a directory's path, or an {@code s3} URI
 * @param endpoint null for Amazon S3
 */
public record ArchiveSettings(
    String location,
    @Nullable URI endpoint,
    @Nullable String region,
    S3ObjectStore.@Nullable Credentials credentials,
    UploadSettings uploads) {
  private static final Pattern S3_LOCATION =
      Pattern.compile(
          "s3://([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])((?:/[-\\w.=]+)*)/?", Pattern.CASE_INSENSITIVE);
  private static final Pattern SCHEME = Pattern.compile("([a-zA-Z][a-zA-Z0-9+.-]+):.*");
  private static final long MIN_BACKLOG_BYTES = 1 << 20;
  private static final Duration FILE_TIMEOUT = Duration.ofMinutes(1);

  /**
   * Returns the {@link #location} for a value of {@code archive.uri}.
   *
   * @throws IllegalArgumentException if {@code text} is not a path, a file URI or an S3 URI
   */
  public static String parseLocation(String text, Path baseDirectory) {
    Matcher s3 = S3_LOCATION.matcher(text);
    if (s3.matches()) {
      if (s3.group(1).endsWith("--x-s3")) {
        throw new IllegalArgumentException(
            "expected a general purpose bucket, because a directory bucket does not list in order");
      }
      return text;
    }
    Matcher scheme = SCHEME.matcher(text);
    if (text.isBlank() || (scheme.matches() && !scheme.group(1).equalsIgnoreCase("file"))) {
      throw new IllegalArgumentException(
          "expected a directory, file:///DIRECTORY, or s3://BUCKET/PREFIX with a prefix of letters, digits and - _ . = /");
    }
    Path path = scheme.matches() ? Path.of(URI.create(text)) : Path.of(text);
    return baseDirectory.toAbsolutePath().resolve(path).normalize().toString();
  }

  /**
   * Returns the archive at {@code uri}, with the other {@code archive.*} among {@code settings} and
   * the environment.
   */
  public static ArchiveSettings create(String uri, Map<String, String> settings) {
    TreeMap<String, String> all = new TreeMap<>(settings);
    all.put("archive.uri", uri);
    SettingsReader reader =
        new SettingsReader(new PropertiesFile(all, new TreeMap<>()), System.getenv());
    return requireNonNull(parseSettings(reader, Path.of(""), /* erasureDeadline= */ null))
        .withLocation(parseLocation(uri, Path.of("")));
  }

  /** Returns null without {@code archive.uri}. */
  static @Nullable ArchiveSettings parseSettings(
      SettingsReader reader, Path baseDirectory, @Nullable Duration erasureDeadline) {
    List<String> names = reader.findNames("archive.");
    Optional<String> location =
        reader.readOptional("archive.uri", text -> parseLocation(text, baseDirectory));
    if (location.isEmpty()) {
      if (!names.isEmpty()) {
        throw new ConfigurationException(
            "setting archive.uri is missing, and %s needs it".formatted(names.getFirst()));
      }
      return null;
    }
    UploadSettings defaults = UploadSettings.DEFAULT;
    return new ArchiveSettings(
        location.get(),
        reader.readOptional("archive.s3.endpoint", ArchiveSettings::parseEndpoint).orElse(null),
        reader.readOptional("archive.s3.region", Function.identity()).orElse(null),
        parseCredentials(reader),
        new UploadSettings(
            reader.readDuration(
                "archive.upload-interval", Duration.ofMillis(50), defaults.uploadInterval()),
            reader.readBytes("archive.max-backlog", MIN_BACKLOG_BYTES, defaults.maxBacklogBytes()),
            defaults.objectBytes(),
            erasureDeadline,
            reader.readDuration(
                "archive.call-record-timeout", Duration.ZERO, defaults.callRecordTimeout())));
  }

  /** Returns these settings with another {@link #location}. */
  public ArchiveSettings withLocation(String otherLocation) {
    return new ArchiveSettings(otherLocation, endpoint, region, credentials, uploads);
  }

  /** Returns whether {@code otherLocation} names this archive. */
  public boolean hasLocation(String otherLocation) {
    return openStore().toString().equals(withLocation(otherLocation).openStore().toString());
  }

  /** Returns the directory of the archive, or null if it is in S3. */
  public @Nullable Path findDirectory() {
    return S3_LOCATION.matcher(location).matches() ? null : Path.of(location);
  }

  /** Returns the store, without a request to it. */
  public ObjectStore openStore() {
    Matcher s3 = S3_LOCATION.matcher(location);
    return s3.matches()
        ? new S3ObjectStore(
            new S3ObjectStore.Settings(
                s3.group(1), (s3.group(2) + "/").substring(1), endpoint, region, credentials))
        : new TimeLimitedObjectStore(new DirectoryObjectStore(Path.of(location)), FILE_TIMEOUT);
  }

  private static S3ObjectStore.@Nullable Credentials parseCredentials(SettingsReader reader) {
    Optional<String> keyId = reader.readOptional("archive.s3.access-key-id", Function.identity());
    Optional<String> secret =
        reader.readOptional("archive.s3.secret-access-key", Function.identity());
    if (keyId.isPresent() != secret.isPresent()) {
      throw new ConfigurationException(
          "settings archive.s3.access-key-id and archive.s3.secret-access-key must be given together");
    }
    return keyId.map(id -> new S3ObjectStore.Credentials(id, secret.orElseThrow())).orElse(null);
  }

  private static URI parseEndpoint(String text) {
    URI endpoint = URI.create(text);
    if (endpoint.getHost() == null
        || !("http".equals(endpoint.getScheme()) || "https".equals(endpoint.getScheme()))) {
      throw new IllegalArgumentException("expected a URL such as https://storage.example.com:9000");
    }
    return endpoint;
  }
}
