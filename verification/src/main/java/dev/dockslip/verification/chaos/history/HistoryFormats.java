package dev.dockslip.verification.chaos.history;

import static java.util.Objects.requireNonNull;

import dev.dockslip.client.Outcome.Status;
import dev.dockslip.examples.freight.mock.ServiceName;
import dev.dockslip.verification.chaos.application.Event;
import dev.dockslip.verification.chaos.application.Invocation;
import dev.dockslip.verification.chaos.application.Invocation.Trigger;
import dev.dockslip.verification.chaos.application.Ledger;
import dev.dockslip.verification.chaos.application.Operation;
import dev.dockslip.verification.chaos.application.Receipt;
import dev.dockslip.verification.chaos.history.History.Acknowledgement;
import dev.dockslip.verification.chaos.history.History.Delivery;
import dev.dockslip.verification.chaos.history.History.Input;
import dev.dockslip.verification.chaos.history.History.Source;
import dev.dockslip.verification.chaos.history.PackedList.Format;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** The encodings of the observations of which a run has millions. They never leave its memory. */
final class HistoryFormats {
  static final Format<Acknowledgement> ACKNOWLEDGEMENT =
      new Format<>(34, HistoryFormats::writeAcknowledgement, HistoryFormats::readAcknowledgement);
  static final Format<Integer> INPUT_ID =
      new Format<>(Integer.BYTES, ByteBuffer::putInt, ByteBuffer::getInt);
  static final Format<Receipt> RECEIPT =
      new Format<>(53, HistoryFormats::writeReceipt, HistoryFormats::readReceipt);
  static final Format<Delivery> DELIVERY =
      new Format<>(69, HistoryFormats::writeDelivery, HistoryFormats::readDelivery);

  private static final int INPUT_BYTES = 34;
  private static final int NO_SERVICE = -1;
  private static final List<Operation> OPERATIONS = List.of(Operation.values());
  private static final List<ServiceName> SERVICES = List.of(ServiceName.values());
  private static final List<Status> STATUSES = List.of(Status.values());
  private static final List<Trigger> TRIGGERS = List.of(Trigger.values());

  private HistoryFormats() {}

  /** Returns a format for one list. It numbers the sources of that list's inputs. */
  static Format<Input> createInputFormat() {
    List<Source> sources = new CopyOnWriteArrayList<>();
    Map<Source, Integer> sourceIndexes = new HashMap<>();
    return new Format<>(
        INPUT_BYTES,
        (bytes, input) -> {
          if (sourceIndexes.putIfAbsent(input.source(), sources.size()) == null) {
            sources.add(input.source());
          }
          writeEvent(bytes, input.event());
          bytes.putInt(requireNonNull(sourceIndexes.get(input.source()))).putLong(input.submitUs());
        },
        bytes -> new Input(readEvent(bytes), sources.get(bytes.getInt()), bytes.getLong()));
  }

  private static void writeEvent(ByteBuffer bytes, Event event) {
    bytes
        .putInt(event.inputId())
        .putInt(event.key())
        .put((byte) event.operation().ordinal())
        .putInt(event.operand())
        .putLong(event.timeMs())
        .put((byte) (event.service() == null ? NO_SERVICE : event.service().ordinal()));
  }

  private static Event readEvent(ByteBuffer bytes) {
    return new Event(
        bytes.getInt(),
        bytes.getInt(),
        OPERATIONS.get(bytes.get()),
        bytes.getInt(),
        bytes.getLong(),
        findService(bytes.get()));
  }

  private static @Nullable ServiceName findService(int ordinal) {
    return ordinal == NO_SERVICE ? null : SERVICES.get(ordinal);
  }

  private static void writeAcknowledgement(ByteBuffer bytes, Acknowledgement acknowledgement) {
    bytes
        .putInt(acknowledgement.inputId())
        .put((byte) acknowledgement.status().ordinal())
        .putLong(acknowledgement.bufferedUs())
        .putLong(acknowledgement.timeUs())
        .put((byte) (acknowledgement.reply() == null ? 0 : 1));
    writeLedger(bytes, Objects.requireNonNullElse(acknowledgement.reply(), Ledger.EMPTY));
  }

  private static Acknowledgement readAcknowledgement(ByteBuffer bytes) {
    return new Acknowledgement(
        bytes.getInt(),
        STATUSES.get(bytes.get()),
        bytes.getLong(),
        bytes.getLong(),
        bytes.get() == 0 ? null : readLedger(bytes));
  }

  private static void writeDelivery(ByteBuffer bytes, Delivery delivery) {
    writeReceipt(bytes, delivery.receipt());
    bytes.putLong(delivery.invocationId()).putLong(delivery.timeUs());
  }

  private static Delivery readDelivery(ByteBuffer bytes) {
    return new Delivery(readReceipt(bytes), bytes.getLong(), bytes.getLong());
  }

  private static void writeReceipt(ByteBuffer bytes, Receipt receipt) {
    Invocation invocation = receipt.invocation();
    bytes
        .putInt(receipt.key())
        .put((byte) invocation.trigger().ordinal())
        .putInt(invocation.inputId())
        .putLong(invocation.nowMs())
        .putLong(invocation.dueTimeMs())
        .putLong(invocation.result())
        .putLong(invocation.watermarkMs());
    writeLedger(bytes, receipt.ledger());
  }

  private static Receipt readReceipt(ByteBuffer bytes) {
    int key = bytes.getInt();
    var invocation =
        new Invocation(
            TRIGGERS.get(bytes.get()),
            bytes.getInt(),
            bytes.getLong(),
            bytes.getLong(),
            bytes.getLong(),
            bytes.getLong());
    return new Receipt(key, invocation, readLedger(bytes));
  }

  private static void writeLedger(ByteBuffer bytes, Ledger ledger) {
    bytes.putInt(ledger.version()).putLong(ledger.checksum());
  }

  private static Ledger readLedger(ByteBuffer bytes) {
    return new Ledger(bytes.getInt(), bytes.getLong());
  }
}
