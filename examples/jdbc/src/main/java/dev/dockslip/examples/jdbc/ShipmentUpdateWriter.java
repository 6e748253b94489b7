package dev.dockslip.examples.jdbc;

import dev.dockslip.client.BatchHandler;
import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.client.Cursor;
import dev.dockslip.client.CursorStore;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.EmitBatch;
import dev.dockslip.client.Emitted;
import dev.dockslip.client.OutputConsumer;
import dev.dockslip.examples.freight.FreightApplication;
import dev.dockslip.examples.freight.ShipmentUpdate;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;
import javax.sql.DataSource;

/**
 * Inserts each shipment update into a table exactly once. The rows of a batch and the cursor that
 * follows it commit in one transaction, and the cursor's row lock orders competing instances. The
 * tables are in {@code schema.sql}.
 */
public final class ShipmentUpdateWriter implements CursorStore, BatchHandler<ShipmentUpdate> {
  private final DataSource database;

  public ShipmentUpdateWriter(DataSource database) {
    this.database = database;
  }

  /** Starts an instance. Several share the partitions, and take over from one another. */
  public OutputConsumer subscribe(DockslipClient client) {
    // A thread per partition, so that one that waits for a row lock does not stop the others.
    ConsumerSettings settings =
        ConsumerSettings.named("database").withExecutor(Thread::startVirtualThread);
    return client.subscribe(FreightApplication.SHIPMENT_UPDATES, settings, this, this);
  }

  @Override
  public Cursor claimPartition(int partition, Cursor offered) throws SQLException {
    return runTransaction(
        connection -> {
          Optional<Cursor> stored = lockCursor(connection, partition);
          Cursor cursor = stored.orElse(offered).claim(offered.epoch());
          // If two instances insert at once, the primary key fails one, and the client retries it.
          writeCursor(connection, partition, cursor, /* isNew= */ stored.isEmpty());
          return cursor;
        });
  }

  @Override
  public void handleBatch(EmitBatch<ShipmentUpdate> batch) throws SQLException {
    runTransaction(
        connection -> {
          // Precedes the row lock: PostgreSQL's idle timeout does not run within a JDBC batch.
          insertUpdates(connection, batch.emits());
          // Throws if another instance has claimed the partition, or has stored this batch.
          Cursor cursor = lockCursor(connection, batch.partition()).orElseThrow().advance(batch);
          writeCursor(connection, batch.partition(), cursor, /* isNew= */ false);
          return cursor;
        });
  }

  private static Optional<Cursor> lockCursor(Connection connection, int partition)
      throws SQLException {
    try (PreparedStatement select =
        connection.prepareStatement(
            "SELECT consumer_epoch, emit_sequence, history_id FROM shipment_update_cursor WHERE partition_id = ? FOR UPDATE")) {
      select.setInt(1, partition);
      try (ResultSet row = select.executeQuery()) {
        return row.next()
            ? Optional.of(new Cursor(row.getLong(1), row.getLong(2), row.getLong(3)))
            : Optional.empty();
      }
    }
  }

  private static void writeCursor(
      Connection connection, int partition, Cursor cursor, boolean isNew) throws SQLException {
    try (PreparedStatement write =
        connection.prepareStatement(
            isNew
                ? "INSERT INTO shipment_update_cursor (consumer_epoch, emit_sequence, history_id, partition_id) VALUES (?, ?, ?, ?)"
                : "UPDATE shipment_update_cursor SET consumer_epoch = ?, emit_sequence = ?, history_id = ? WHERE partition_id = ?")) {
      write.setLong(1, cursor.epoch());
      write.setLong(2, cursor.sequence());
      write.setLong(3, cursor.historyId());
      write.setInt(4, partition);
      write.executeUpdate();
    }
  }

  private static void insertUpdates(Connection connection, List<Emitted<ShipmentUpdate>> emits)
      throws SQLException {
    try (PreparedStatement insert =
        connection.prepareStatement(
            "INSERT INTO shipment_update (shipment_id, event_count, cause, status) VALUES (?, ?, ?, ?)")) {
      for (Emitted<ShipmentUpdate> emit : emits) {
        ShipmentUpdate update = emit.value();
        insert.setString(1, replaceNulCharacters(update.shipmentId()));
        insert.setLong(2, update.eventCount());
        insert.setString(3, update.cause().name());
        insert.setString(4, replaceNulCharacters(update.status()));
        insert.addBatch();
      }
      insert.executeBatch();
    }
  }

  /** PostgreSQL refuses U+0000 in text, and a batch that always fails stops its partition. */
  private static String replaceNulCharacters(String text) {
    return text.replace('\0', '\uFFFD');
  }

  /** Makes the database release the row lock of a paused instance. JDBC has no portable way. */
  private static void setIdleTimeout(Connection connection) throws SQLException {
    if (connection.getMetaData().getDatabaseProductName().equals("PostgreSQL")) {
      try (Statement statement = connection.createStatement()) {
        statement.execute("SET LOCAL idle_in_transaction_session_timeout = '5s'");
      }
    }
  }

  private Cursor runTransaction(Transaction transaction) throws SQLException {
    try (Connection connection = database.getConnection()) {
      connection.setAutoCommit(false);
      try {
        setIdleTimeout(connection);
        Cursor cursor = transaction.run(connection);
        connection.commit();
        return cursor;
      } catch (SQLException | RuntimeException exception) {
        connection.rollback();
        throw exception;
      }
    }
  }

  @FunctionalInterface
  private interface Transaction {
    Cursor run(Connection connection) throws SQLException;
  }
}
