package dev.dockslip.archive.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/** Stores objects under a prefix of a bucket, in Amazon S3 or a compatible store. */
public final class S3ObjectStore implements ObjectStore {
  /**
   * Where the objects are. For a null region or null credentials, the SDK uses its default sources.
   *
   * @param prefix empty, or ending with a slash
   * @param endpoint null for Amazon S3
   */
  public record Settings(
      String bucket,
      String prefix,
      @Nullable URI endpoint,
      @Nullable String region,
      @Nullable Credentials credentials) {}

  /** An access key. */
  public record Credentials(String accessKeyId, String secretAccessKey) {
    @Override
    public String toString() {
      return "access key " + accessKeyId;
    }
  }

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

  /**
   * Also ends a blocked write, which the socket's timeout does not. That needs an HTTP client that
   * closes the TCP socket: the orderly close of a TLS socket waits for its blocked writer.
   */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(60);

  /** The callers' threads bound the requests, so none waits for a connection. */
  private static final int MAX_CONNECTION_COUNT = 1024;

  private static final int MAX_PAGE_SIZE = 1000;
  private static final int RANGE_NOT_SATISFIABLE = 416;
  private static final int NOT_IMPLEMENTED = 501;

  private final Settings settings;
  private final Duration attemptTimeout;

  /** Created on first use, because the search for a region can block and fail. Guarded by this. */
  private @Nullable S3Client client;

  public S3ObjectStore(Settings settings) {
    this(settings, ATTEMPT_TIMEOUT);
  }

  S3ObjectStore(Settings settings, Duration attemptTimeout) {
    this.settings = settings;
    this.attemptTimeout = attemptTimeout;
  }

  @Override
  public void putObject(String name, byte[] contents) throws IOException {
    RequestBody body =
        RequestBody.fromContentProvider(
            () -> new ByteArrayInputStream(contents), contents.length, "application/octet-stream");
    var _ =
        callStore(
            "write",
            name,
            s3 ->
                s3.putObject(
                    request ->
                        request
                            .bucket(settings.bucket())
                            .key(settings.prefix() + name)
                            .contentMD5(Md5Utils.md5AsBase64(contents)),
                    body));
  }

  @Override
  public byte @Nullable [] getObject(String name) throws IOException {
    return readObject(name, null);
  }

  @Override
  public byte @Nullable [] getRange(String name, int offset, int length) throws IOException {
    return readObject(name, "bytes=%s-%s".formatted(offset, (long) offset + length - 1));
  }

  @Override
  public void deleteObject(String name) throws IOException {
    var _ =
        callStore(
            "delete",
            name,
            s3 ->
                s3.deleteObject(
                    request -> request.bucket(settings.bucket()).key(settings.prefix() + name)));
  }

  @Override
  public List<String> listObjects(String directory, String startAfter, int limit)
      throws IOException {
    String prefix = settings.prefix() + directory;
    ListObjectsV2Request request =
        startListing(prefix)
            .startAfter(startAfter.isEmpty() ? null : prefix + startAfter)
            .maxKeys(Math.min(limit, MAX_PAGE_SIZE))
            .build();
    return callStore(
        "list",
        directory,
        s3 -> {
          List<String> names = new ArrayList<>();
          String previous = request.startAfter() == null ? "" : request.startAfter();
          for (ListObjectsV2Response page : s3.listObjectsV2Paginator(request)) {
            for (S3Object object : checkPage(page).contents()) {
              checkOrder(prefix, previous, object.key());
              previous = object.key();
              if (!previous.equals(prefix) && names.size() < limit) {
                names.add(previous.substring(prefix.length()));
              }
            }
            if (names.size() == limit) {
              break;
            }
          }
          return names;
        });
  }

  @Override
  public List<String> listDirectories(String directory) throws IOException {
    String prefix = settings.prefix() + directory;
    return callStore(
        "list",
        directory,
        s3 ->
            s3.listObjectsV2Paginator(startListing(prefix).build()).stream()
                .flatMap(page -> checkPage(page).commonPrefixes().stream())
                .map(CommonPrefix::prefix)
                .map(name -> name.substring(prefix.length(), name.length() - 1))
                .sorted()
                .toList());
  }

  @Override
  public List<String> listRetainedVersions(String directory) throws IOException {
    ListObjectVersionsRequest request =
        ListObjectVersionsRequest.builder()
            .bucket(settings.bucket())
            .prefix(settings.prefix() + directory)
            .build();
    try {
      return callStore(
          "list the versions of",
          directory,
          s3 ->
              s3.listObjectVersionsPaginator(request).versions().stream()
                  .filter(version -> Boolean.FALSE.equals(version.isLatest()))
                  .map(version -> version.key().substring(settings.prefix().length()))
                  .distinct()
                  .toList());
    } catch (IOException exception) {
      if (exception.getCause() instanceof S3Exception cause
          && cause.statusCode() == NOT_IMPLEMENTED) {
        return List.of();
      }
      throw exception;
    }
  }

  @Override
  public synchronized void close() {
    if (client != null) {
      client.close();
    }
  }

  @Override
  public String toString() {
    return "s3://" + settings.bucket() + "/" + settings.prefix();
  }

  /** The SDK would take such a page for the last one. */
  private static ListObjectsV2Response checkPage(ListObjectsV2Response page) {
    String token = page.nextContinuationToken();
    if (Boolean.TRUE.equals(page.isTruncated()) && (token == null || token.isEmpty())) {
      throw SdkClientException.create("the listing is truncated, but has no continuation token");
    }
    return page;
  }

  private static void checkOrder(String prefix, String previous, String key) {
    if (!key.startsWith(prefix)
        || Arrays.compareUnsigned(key.getBytes(UTF_8), previous.getBytes(UTF_8)) <= 0) {
      throw SdkClientException.create(
          "the store lists %s after '%s', expected the keys of the prefix in ascending order"
              .formatted(key, previous));
    }
  }

  private ListObjectsV2Request.Builder startListing(String prefix) {
    return ListObjectsV2Request.builder().bucket(settings.bucket()).prefix(prefix).delimiter("/");
  }

  private byte @Nullable [] readObject(String name, @Nullable String range) throws IOException {
    GetObjectRequest request =
        GetObjectRequest.builder()
            .bucket(settings.bucket())
            .key(settings.prefix() + name)
            .range(range)
            .build();
    try {
      return callStore("read", name, s3 -> s3.getObjectAsBytes(request).asByteArrayUnsafe());
    } catch (IOException exception) {
      if (exception.getCause() instanceof NoSuchKeyException) {
        return null;
      }
      if (exception.getCause() instanceof S3Exception cause
          && cause.statusCode() == RANGE_NOT_SATISFIABLE) {
        return new byte[0];
      }
      throw exception;
    }
  }

  private <T> T callStore(String verb, String name, Function<S3Client, T> call) throws IOException {
    try {
      return call.apply(getClient());
    } catch (SdkException | UncheckedIOException exception) {
      throw new IOException(
          "cannot %s %s%s: %s".formatted(verb, this, name, exception.getMessage()), exception);
    }
  }

  private synchronized S3Client getClient() {
    if (client == null) {
      // Many compatible stores lack the SDK's trailing checksums, and all have Content-MD5.
      S3ClientBuilder builder =
          S3Client.builder()
              .httpClientBuilder(
                  Apache5HttpClient.builder()
                      .maxConnections(MAX_CONNECTION_COUNT)
                      .expectContinueEnabled(false)
                      .connectionTimeout(CONNECT_TIMEOUT)
                      .socketTimeout(READ_TIMEOUT))
              .overrideConfiguration(
                  override ->
                      override
                          .apiCallAttemptTimeout(attemptTimeout)
                          .addExecutionInterceptor(new ListingValidator()))
              .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
              .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
      if (settings.endpoint() != null) {
        builder.endpointOverride(settings.endpoint()).forcePathStyle(true);
      }
      if (settings.region() != null) {
        builder.region(Region.of(settings.region()));
      }
      Credentials credentials = settings.credentials();
      if (credentials != null) {
        builder.credentialsProvider(
            StaticCredentialsProvider.create(
                AwsBasicCredentials.create(
                    credentials.accessKeyId(), credentials.secretAccessKey())));
      }
      client = builder.build();
    }
    return client;
  }
}
