package dev.dockslip.examples.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.client.Cursor;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.DockslipException;
import dev.dockslip.client.EmitBatch;
import dev.dockslip.client.Emitted;
import dev.dockslip.client.OutputConsumer;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.examples.freight.FreightApplication;
import dev.dockslip.examples.freight.ShipmentEvent;
import dev.dockslip.examples.freight.ShipmentUpdate;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LoopbackPorts;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import javax.sql.DataSource;
import org.h2.jdbcx.JdbcDataSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ShipmentUpdateWriterTest {
  private static final long HISTORY_ID = Long.MAX_VALUE;

  private final JdbcDataSource database = new JdbcDataSource();
  private Connection connection;

  @BeforeEach
  void createTables() throws SQLException {
    database.setURL("jdbc:h2:mem:" + UUID.randomUUID());
    connection = database.getConnection();
    try (Statement statement = connection.createStatement()) {
      statement.execute("RUNSCRIPT FROM 'classpath:/dev/dockslip/examples/jdbc/schema.sql'");
    }
  }

  @AfterEach
  void dropDatabase() throws SQLException {
    connection.close();
  }

  @Test
  void storesEachUpdateOnceWhenCommitsFailBeforeAndAfterTakingEffect(@TempDir Path directory)
      throws Exception {
    AtomicInteger commitCount = new AtomicInteger();
    try (LocalCluster cluster = startCluster(directory, 1);
        DockslipClient client = DockslipClient.connect(cluster.getClientAddresses());
        Producer producer = client.openProducer(ProducerSettings.anonymous());
        OutputConsumer _ =
            new ShipmentUpdateWriter(createFaultyDatabase(commitCount)).subscribe(client)) {
      for (int count = 1; count <= 5; count++) {
        producer
            .submit(
                FreightApplication.SHIPMENTS,
                "SHP-1",
                new ShipmentEvent.GpsPing("ping-" + count, 1, 2, 3, 4, null, 5))
            .join();
        while (!readEventCounts().contains((long) count)) {
          Thread.sleep(10);
        }
      }
    }

    assertThat(readEventCounts()).containsExactly(1L, 2L, 3L, 4L, 5L);
    assertThat(commitCount).hasValueGreaterThan(6);
  }

  @Test
  void refusesBatchOfSupersededInstance() throws SQLException {
    ShipmentUpdateWriter writer = new ShipmentUpdateWriter(database);
    writer.claimPartition(0, new Cursor(1, 0, HISTORY_ID));
    writer.handleBatch(createBatch(1, 0));

    assertThat(writer.claimPartition(0, new Cursor(2, 0, HISTORY_ID)))
        .isEqualTo(new Cursor(2, 2, HISTORY_ID));

    assertThatThrownBy(() -> writer.handleBatch(createBatch(1, 2)))
        .isInstanceOf(DockslipException.class);
    assertThatThrownBy(() -> writer.claimPartition(0, new Cursor(1, 2, HISTORY_ID)))
        .isInstanceOf(DockslipException.class);
    writer.handleBatch(createBatch(2, 2));
    assertThat(readEventCounts()).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void blockedTransactionDoesNotStopOtherPartitions(@TempDir Path directory) throws Exception {
    var connectionCount = new AtomicInteger();
    var secondTransaction = new CompletableFuture<Boolean>();
    DataSource blockingDatabase =
        createProxy(
            DataSource.class,
            (_, _, _) -> {
              if (connectionCount.incrementAndGet() > 1) {
                secondTransaction.complete(true);
              }
              secondTransaction.join();
              return database.getConnection();
            });
    try (LocalCluster cluster = startCluster(directory, 2);
        DockslipClient client = DockslipClient.connect(cluster.getClientAddresses());
        OutputConsumer _ = new ShipmentUpdateWriter(blockingDatabase).subscribe(client)) {
      try {
        assertThat(secondTransaction)
            .as("second transaction")
            .succeedsWithin(Duration.ofSeconds(30));
      } finally {
        secondTransaction.complete(false);
      }
    }
  }

  /** PostgreSQL has no timeout for a client that pauses between the messages of a JDBC batch. */
  @Test
  void successorTakesOverWhileAnInstanceInsertsItsRows() throws SQLException {
    var successor = new ShipmentUpdateWriter(database);
    var writer =
        new ShipmentUpdateWriter(
            createDatabaseWithInsertHook(
                () ->
                    assertThatCode(
                            () -> {
                              successor.claimPartition(0, new Cursor(2, 0, HISTORY_ID));
                              successor.handleBatch(createBatch(2, 0));
                            })
                        .doesNotThrowAnyException()));
    writer.claimPartition(0, new Cursor(1, 0, HISTORY_ID));

    assertThatThrownBy(() -> writer.handleBatch(createBatch(1, 0)))
        .isInstanceOf(DockslipException.class);

    assertThat(readEventCounts()).containsExactly(1L, 2L);
  }

  @Test
  void replacesNulCharacters() throws SQLException {
    ShipmentUpdateWriter writer = new ShipmentUpdateWriter(database);
    Cursor cursor = writer.claimPartition(0, new Cursor(1, 0, HISTORY_ID));
    var update = new ShipmentUpdate("SHP\0", ShipmentUpdate.Cause.EVENT, null, 1, "new\0");

    writer.handleBatch(
        new EmitBatch<>(
            0,
            cursor,
            HISTORY_ID,
            List.of(new Emitted<>(0, 1, "shipment", "SHP", 1, update, null))));

    try (Statement statement = connection.createStatement();
        ResultSet row =
            statement.executeQuery("SELECT shipment_id || status FROM shipment_update")) {
      assertThat(row.next()).isTrue();
      assertThat(row.getString(1)).as("stored text").isEqualTo("SHP\uFFFDnew\uFFFD");
    }
  }

  private static LocalCluster startCluster(Path directory, int partitionCount) throws Exception {
    return LocalCluster.builder(directory)
        .nodeCount(1)
        .partitionCount(partitionCount)
        .applicationProvider(FreightApplication.class)
        .applicationProperty(
            FreightApplication.SERVICES_URL, "http://127.0.0.1:" + LoopbackPorts.reserveRange(1))
        .setting("log.retention", "8MiB")
        .setting("limits.min-free-disk", "16MiB")
        .jvmOptions(List.of("-Xmx256m", "-XX:TieredStopAtLevel=1"))
        .start();
  }

  private static EmitBatch<ShipmentUpdate> createBatch(long epoch, long previousSequence) {
    return new EmitBatch<>(
        0,
        new Cursor(epoch, previousSequence, HISTORY_ID),
        HISTORY_ID,
        LongStream.rangeClosed(previousSequence + 1, previousSequence + 2)
            .mapToObj(
                sequence ->
                    new Emitted<>(
                        0,
                        sequence,
                        "shipment",
                        "SHP-1",
                        sequence,
                        new ShipmentUpdate(
                            "SHP-1", ShipmentUpdate.Cause.EVENT, null, sequence, "new"),
                        null))
            .toList());
  }

  /** The second commit is lost, and the fourth takes effect but loses its answer. */
  private DataSource createFaultyDatabase(AtomicInteger commitCount) {
    return createProxy(
        DataSource.class,
        (_, _, _) -> {
          Connection delegate = database.getConnection();
          return createProxy(
              Connection.class,
              (_, method, arguments) -> {
                int commitNumber =
                    method.getName().equals("commit") ? commitCount.incrementAndGet() : 0;
                Object result = commitNumber == 2 ? null : method.invoke(delegate, arguments);
                if (commitNumber == 2 || commitNumber == 4) {
                  throw new SQLException("injected failure of commit " + commitNumber);
                }
                return result;
              });
        });
  }

  /** Runs {@code hook} after each JDBC batch has reached the database, and before it returns. */
  private DataSource createDatabaseWithInsertHook(Runnable hook) {
    return createProxy(
        DataSource.class,
        (_, _, _) -> {
          Connection delegate = database.getConnection();
          return createProxy(
              Connection.class,
              (_, method, arguments) -> {
                Object result = method.invoke(delegate, arguments);
                return result instanceof PreparedStatement statement
                    ? addBatchHook(statement, hook)
                    : result;
              });
        });
  }

  private static PreparedStatement addBatchHook(PreparedStatement statement, Runnable hook) {
    return createProxy(
        PreparedStatement.class,
        (_, method, arguments) -> {
          Object result = method.invoke(statement, arguments);
          if (method.getName().equals("executeBatch")) {
            hook.run();
          }
          return result;
        });
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(
        Proxy.newProxyInstance(
            ShipmentUpdateWriterTest.class.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private List<Long> readEventCounts() throws SQLException {
    List<Long> counts = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT event_count FROM shipment_update ORDER BY event_count")) {
      while (rows.next()) {
        counts.add(rows.getLong(1));
      }
    }
    return counts;
  }
}
