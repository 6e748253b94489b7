package dev.dockslip.api.codec;

import org.jspecify.annotations.Nullable;

/** Packs the values of one declared type that its {@link Proof} covers. */
interface Layout {
  /** Abandons a write or a read, which then goes through JSON. */
  final class MismatchException extends RuntimeException {
    private static final long serialVersionUID = 1;

    MismatchException() {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  void writeSchema(PackedWriter writer);

  void writeValue(PackedWriter writer, @Nullable Object value);

  @Nullable Object readValue(PackedReader reader);

  default byte[] encodeSchema() {
    PackedWriter writer = new PackedWriter(0);
    writeSchema(writer);
    return writer.toByteArray();
  }
}
