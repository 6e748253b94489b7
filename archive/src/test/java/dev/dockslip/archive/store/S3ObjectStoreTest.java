package dev.dockslip.archive.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.testsupport.SeaweedServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
