package dev.dockslip.engine.replay;

import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.invocation.InvocationContext;
import dev.dockslip.engine.invocation.InvocationEnvironment;
import dev.dockslip.engine.invocation.RunResult;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.PartitionRows;
import dev.dockslip.engine.journal.RowChange;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.key.RowDictionary;
import dev.dockslip.engine.spi.HandlerRun;
import dev.dockslip.engine.spi.Violation;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.TraceContext;
import dev.dockslip.storage.state.RowCache;
import dev.dockslip.storage.state.RowKeys;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One run of the {@link HandlerWarmUp}, on a copy of its key's small rows. A read of any other row
 * fails, so the handler never sees a state that the key has not had.
 */
final class WarmUpRun implements HandlerRun {
  /** Bounds the record, and the copied rows together. */
  static final int MAX_BYTES = 16 << 10;

  record Sample(KeyId keyId, Invocation invocation) {}

  private final InvocationEnvironment environment;
  private final RowDictionary dictionary;
  private final KeyId keyId;
  private final Invocation invocation;
  private final BooleanSupplier isNeeded;
  private final KnownRows ownRows = new KnownRows();
  private byte @Nullable [] mainRow;
  private volatile boolean hasViolation;

  WarmUpRun(
      InvocationEnvironment environment,
      RowDictionary dictionary,
      Sample sample,
      BooleanSupplier isNeeded) {
    this.isNeeded = isNeeded;
    this.environment = environment;
    this.dictionary = dictionary;
    keyId = sample.keyId();
    invocation = sample.invocation();
  }

  /** Copies the main row, the bundle and some values. Returns false if they are too large. */
  boolean copyRows(RowCache rows, List<byte[]> valueRowSuffixes) {
    mainRow = rows.get(keyId.getRowKey());
    long byteCount = mainRow == null ? 0 : mainRow.length;
    for (byte[] suffix : valueRowSuffixes) {
      byte[] key = new ByteWriter().writeRaw(keyId.getRowKey()).writeRaw(suffix).toByteArray();
      byte[] value = rows.get(key);
      byteCount += value == null ? 0 : value.length;
      if (byteCount > MAX_BYTES) {
        return false;
      }
      ownRows.applyChange(new RowChange(key, value, /* isPrefix= */ false));
    }
    byte[] prefix = Table.KEY_DATA.startKey(keyId).toByteArray();
    if (rows.get(Objects.requireNonNull(PartitionRows.findBundleKey(prefix))) != null) {
      ownRows.applyChange(new RowChange(prefix, null, /* isPrefix= */ true));
      new PartitionRows(rows)
          .scan(
              prefix,
              prefix,
              (key, value) -> {
                ownRows.applyChange(new RowChange(key, value, /* isPrefix= */ false));
                return true;
              });
    }
    return byteCount <= MAX_BYTES;
  }

  /** Returns what follows the main row's key in the key of a value that was not copied, if any. */
  byte @Nullable [] findMissingValueSuffix() {
    byte[] key = ownRows.getLastUnknownKey();
    return key != null && RowKeys.startsWith(key, keyId.getRowKey())
        ? Arrays.copyOfRange(key, keyId.getRowKey().length, key.length)
        : null;
  }

  boolean hasViolation() {
    return hasViolation;
  }

  @Override
  public String getKeyType() {
    return keyId.getKeyType();
  }

  @Override
  public String getKey() {
    return keyId.getKey();
  }

  @Override
  public long getInvocationId() {
    return invocation.id();
  }

  @Override
  public @Nullable TraceContext getTraceContext() {
    return null;
  }

  @Override
  public long getTimerDelayMillis() {
    return Long.MAX_VALUE;
  }

  @Override
  public boolean followsCall() {
    return false;
  }

  @Override
  public void execute() {
    KeyRow row = new KeyRow(keyId, mainRow, ownRows, dictionary);
    RunResult result = new InvocationContext(environment, keyId, invocation, row.data).runHandler();
    if (result instanceof RunResult.Failed failure && failure.cause() instanceof Error) {
      hasViolation = true;
    }
  }

  @Override
  public boolean isAbandoned() {
    return hasViolation || !isNeeded.getAsBoolean();
  }

  @Override
  public void reportViolation(Violation violation) {
    hasViolation = true;
  }

  @Override
  public boolean isSuspect() {
    return false;
  }
}
