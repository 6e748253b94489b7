package dev.dockslip.protocol.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.dockslip.protocol.MalformedDataException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FrameCodecTest {
  private final SplittableRandom random = new SplittableRandom(20270107);
  private final MessageGenerator generator = new MessageGenerator(random);

  static Stream<Class<?>> listMessageTypes() {
    return MessageGenerator.findRecordTypes(Message.class);
  }

  @ParameterizedTest
  @MethodSource("listMessageTypes")
  void decodesWhatItEncodes(Class<?> messageType) {
    for (int run = 0; run < 50; run++) {
      Frame frame = generator.createFrame(messageType);
      assertThat(FrameCodec.decode(FrameCodec.encode(frame)))
          .usingRecursiveComparison()
          .isEqualTo(frame);
    }
  }

  @ParameterizedTest
  @MethodSource("listMessageTypes")
  void rejectsEveryOtherLength(Class<?> messageType) {
    byte[] bytes = FrameCodec.encode(generator.createFrame(messageType));
    for (int length = 0; length < bytes.length + 3; length++) {
      byte[] resized = Arrays.copyOf(bytes, length);
      if (length != bytes.length) {
        assertThatThrownBy(() -> FrameCodec.decode(resized))
            .isInstanceOf(MalformedDataException.class);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listMessageTypes")
  void throwsOnlyMalformedDataExceptionForCorruptedFrames(Class<?> messageType) {
    for (int run = 0; run < 2000; run++) {
      byte[] bytes = FrameCodec.encode(generator.createFrame(messageType));
      int start = random.nextInt(1, bytes.length);
      int end = Math.min(bytes.length, start + random.nextInt(1, 12));
      Arrays.fill(bytes, start, end, (byte) random.nextInt());
      Throwable failure = catchThrowable(() -> FrameCodec.decode(bytes));
      if (failure != null) {
        assertThat(failure).isInstanceOf(MalformedDataException.class);
      }
    }
  }

  @Test
  void namesAnUnknownVersionOrTag() {
    assertThatThrownBy(() -> FrameCodec.decode(new byte[] {4, 1, 1}))
        .hasMessage("frame has protocol version 4; expected 3");
    assertThatThrownBy(() -> FrameCodec.decode(new byte[] {3, 0, 1}))
        .hasMessage("unknown message tag 0");
  }

  @Test
  void refusesAnOlderClientInItsOwnVersion() {
    byte[] request = {1, 1, 1};
    MalformedDataException cause =
        (MalformedDataException) catchThrowable(() -> FrameCodec.decode(request));
    String message =
        "the client has protocol version 1, but the node requires 3; upgrade the client";
    assertThat(HexFormat.of().formatHex(FrameCodec.encodeRefusal(request, cause)))
        .isEqualTo("018100" + "054e" + HexFormat.of().formatHex(message.getBytes(UTF_8)) + "0000");
  }

  @Test
  void keepsTheWireFormatOfProduce() {
    List<Input> inputs =
        List.of(new Input(6, "a", "k", new byte[] {9}), new Input(8, "a", "l", new byte[0]));
    byte[] bytes = FrameCodec.encode(new Frame(7, new Request.Produce(3, "p", 2, 5, 4, inputs)));

    assertThat(HexFormat.of().formatHex(bytes))
        .isEqualTo("030507" + "0301700205040500000002" + "01000161016b01090000" + "0200016c000000");
  }

  @Test
  void addsSevenBytesToEachInput() {
    List<Input> inputs =
        LongStream.rangeClosed(1, 1000)
            .mapToObj(
                position ->
                    new Input(
                        position,
                        position % 2 == 0 ? "shipment" : "hub",
                        "SHP-00000001",
                        new byte[200]))
            .toList();

    assertThat(FrameCodec.encode(new Frame(1, new Request.Produce(0, "p", 1, 0, 0, inputs))))
        .hasSizeLessThan(1000 * (12 + 200 + 7) + 40);
  }
}
