package dev.dockslip.archive.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.maintenance.ArchiveVerifier;
import dev.dockslip.testsupport.SeaweedServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;

@Tag("program:weed")
class S3ObjectStoreTest extends ObjectStoreContract {
  private static SeaweedServer server;

  @BeforeAll
  static void startServer(@TempDir Path directory) throws IOException, InterruptedException {
    server = new SeaweedServer(directory);
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @BeforeEach
  void openStore() {
    store = createStore(SeaweedServer.BUCKET, SeaweedServer.SECRET_ACCESS_KEY);
  }

  @Test
  void wrongSecretIsAFailureThatNamesTheObject() {
    try (ObjectStore refused = createStore(SeaweedServer.BUCKET, "wrong-secret")) {
      assertThatThrownBy(() -> refused.getObject("a"))
          .isInstanceOf(IOException.class)
          .hasMessageContainingAll("cannot read s3://backups/", "403")
          .hasMessageNotContaining("wrong-secret");
    }
  }

  @Test
  void absentBucketIsAFailureAndNotAnEmptyArchive() {
    try (ObjectStore absent = createStore("absent", SeaweedServer.SECRET_ACCESS_KEY)) {
      assertThatThrownBy(() -> absent.listObjects("d/", "", 1))
          .hasMessageContaining("cannot list s3://absent/");
    }
  }

  @Test
  void verificationNamesAnExpiredErasureThatAVersionedBucketKeeps() throws IOException {
    try (S3Client client =
        S3Client.builder()
            .endpointOverride(server.getEndpoint())
            .forcePathStyle(true)
            .region(Region.of(SeaweedServer.REGION))
            .credentialsProvider(
                StaticCredentialsProvider.create(
                    AwsBasicCredentials.create(
                        SeaweedServer.ACCESS_KEY_ID, SeaweedServer.SECRET_ACCESS_KEY)))
            .build()) {
      client.createBucket(request -> request.bucket("versioned"));
      client.putBucketVersioning(
          request ->
              request
                  .bucket("versioned")
                  .versioningConfiguration(state -> state.status(BucketVersioningStatus.ENABLED)));
    }
    try (ObjectStore versioned = createStore("versioned", SeaweedServer.SECRET_ACCESS_KEY)) {
      assertThat(expireErasureAndVerify(versioned)).anyMatch(text -> text.contains("noncurrent"));
    }
    assertThat(expireErasureAndVerify(store)).noneMatch(text -> text.contains("noncurrent"));
  }

  private static List<String> expireErasureAndVerify(ObjectStore target) throws IOException {
    UUID clusterId = UUID.randomUUID();
    String name = "%s/%016x/0/%016x/erasures/%016x-%016x".formatted(clusterId, 0, 0, 7, 1_000);
    target.putObject(name, new byte[1]);
    target.deleteObject(name);
    return ArchiveVerifier.verifyArchive(
            new Archive(target, clusterId), Instant.ofEpochSecond(2), Runnable::run, Runnable::run)
        .problems();
  }

  private static ObjectStore createStore(String bucket, String secret) {
    return new S3ObjectStore(
        new S3ObjectStore.Settings(
            bucket,
            UUID.randomUUID() + "/",
            server.getEndpoint(),
            SeaweedServer.REGION,
            new S3ObjectStore.Credentials(SeaweedServer.ACCESS_KEY_ID, secret)));
  }
}
