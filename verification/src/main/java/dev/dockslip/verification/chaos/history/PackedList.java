package dev.dockslip.verification.chaos.history;

import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * An append-only list that stores its elements as bytes outside the heap, so that the garbage
 * collector's work does not grow while a run measures latency. Each read decodes a new object.
 */
final class PackedList<T> extends AbstractList<T> implements RandomAccess {
  private static final int CHUNK_ELEMENT_COUNT = 1 << 14;

  private final Format<T> format;
  private final List<ByteBuffer> chunks = new ArrayList<>();
  private int elementCount;

  /** An encoding of exactly {@code byteCount} bytes. */
  record Format<T>(
      int byteCount, BiConsumer<ByteBuffer, T> writer, Function<ByteBuffer, T> reader) {}

  PackedList(Format<T> format) {
    this.format = format;
  }

  @Override
  public boolean add(T element) {
    if (elementCount % CHUNK_ELEMENT_COUNT == 0) {
      chunks.add(ByteBuffer.allocateDirect(CHUNK_ELEMENT_COUNT * format.byteCount()));
    }
    format.writer().accept(getBytes(elementCount), element);
    elementCount++;
    return true;
  }

  @Override
  public T get(int index) {
    return format.reader().apply(getBytes(Objects.checkIndex(index, elementCount)));
  }

  @Override
  public int size() {
    return elementCount;
  }

  /** Returns the current elements, which any thread may read while this list grows. */
  List<T> createSnapshot() {
    PackedList<T> snapshot = new PackedList<>(format);
    snapshot.chunks.addAll(chunks);
    snapshot.elementCount = elementCount;
    return Collections.unmodifiableList(snapshot);
  }

  private ByteBuffer getBytes(int index) {
    return chunks
        .get(index / CHUNK_ELEMENT_COUNT)
        .slice(index % CHUNK_ELEMENT_COUNT * format.byteCount(), format.byteCount());
  }
}
