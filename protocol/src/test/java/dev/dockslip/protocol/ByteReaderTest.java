package dev.dockslip.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ByteReaderTest {
  @Property(seed = "1")
  void readsWhatTheWriterWrote(
      @ForAll long number, @ForAll int smallNumber, @ForAll byte[] bytes, @ForAll String text) {
    ByteWriter writer =
        new ByteWriter(0)
            .writeVarint(number)
            .writeLong(number)
            .writeInt(smallNumber)
            .writeBytes(bytes)
            .writeNullableBytes(null)
            .writeString(text);
    ByteReader reader = new ByteReader(writer.toByteArray());

    assertThat(reader.readVarint()).isEqualTo(number);
    assertThat(reader.readLong()).isEqualTo(number);
    assertThat(reader.readInt()).isEqualTo(smallNumber);
    assertThat(reader.readBytes()).isEqualTo(bytes);
    assertThat(reader.readNullableBytes()).isNull();
    assertThat(reader.readString()).isEqualTo(text);
    assertThat(reader.hasRemaining()).isFalse();
  }

  @Test
  void rejectsLengthsBeyondTheInput() {
    byte[] bytes = new ByteWriter().writeVarint(Integer.MAX_VALUE).toByteArray();

    assertThatThrownBy(() -> new ByteReader(bytes).readBytes())
        .isInstanceOf(MalformedDataException.class);
    assertThatThrownBy(() -> new ByteReader(bytes).readList(ByteReader::readByte))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void rejectsAnOverlongVarint() {
    byte[] bytes = new byte[11];
    Arrays.fill(bytes, (byte) 0x80);

    assertThatThrownBy(() -> new ByteReader(bytes).readVarint())
        .hasMessageContaining("exceeds 64 bits");
  }
}
