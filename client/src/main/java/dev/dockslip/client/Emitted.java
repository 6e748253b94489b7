package dev.dockslip.client;

import dev.dockslip.api.Codec;
import dev.dockslip.api.codec.CodecScope;
import dev.dockslip.protocol.TraceContext;
import dev.dockslip.protocol.message.Emit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One committed emit. Within an output, {@code partition} and {@code sequence} identify it, and are
 * the same in every delivery.
 *
 * @param sequence counts the partition's emits to the output from 1. An erased key, or a dead
 *     letter that was deleted while its output had no subscription, leaves a gap. After a forced
 *     recovery or a restore, it continues far above that of every lost emit
 * @param traceContext that of the input that led to the emit, or null
 */
public record Emitted<T>(
    int partition,
    long sequence,
    String keyType,
    String key,
    long invocationId,
    T value,
    @Nullable TraceContext traceContext) {
  /**
   * Decodes the consecutive {@code emits} that follow {@code previousSequence}, apart from erased
   * ones.
   */
  static <T> List<Emitted<T>> decodeEmits(
      int partition, long previousSequence, List<Emit> emits, Codec<T> codec) {
    List<Emitted<T>> decoded = new ArrayList<>(emits.size());
    long sequence = previousSequence;
    for (Emit emit : emits) {
      sequence++;
      if (emit.isErased()) {
        continue;
      }
      decoded.add(
          new Emitted<>(
              partition,
              sequence,
              emit.keyType(),
              emit.key(),
              emit.invocationId(),
              decodePayload(emit, codec),
              emit.traceContext()));
    }
    return Collections.unmodifiableList(decoded);
  }

  /** Legacy JSON with two readings fails like any payload that cannot be decoded. */
  private static <T> T decodePayload(Emit emit, Codec<T> codec) {
    return emit.isLegacy()
        ? CodecScope.runDecoding(error -> {}, () -> codec.decode(emit.payload()))
        : codec.decode(emit.payload());
  }
}
