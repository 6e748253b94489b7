package dev.dockslip.engine.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.api.Codec;
import dev.dockslip.api.KeyType;
import dev.dockslip.protocol.message.Input;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DecodedEventsTest {
  private final List<Integer> decodedNumbers = new ArrayList<>();
  private final Application application =
      Application.builder()
          .addKeyType(
              new KeyType<>("item", Codec.of(_ -> new byte[0], this::decodeNumber)), (_, _) -> {})
          .build();

  @Test
  void decodesOnlyAheadOfThePartitionAndHandsEachEventOutOnce() {
    DecodedEvents events = new DecodedEvents(createInputs("item", "7"), application);
    assertThat(events.takeEvent(50)).isNull();

    runAllSteps(events);

    assertThat(decodedNumbers).isNotEmpty().allMatch(number -> number > 50);
    assertThat(events.takeEvent(70)).isEqualTo(70);
    assertThat(events.takeEvent(70)).isNull();
  }

  @Test
  void leavesAnUndecodableEventToItsRun() {
    DecodedEvents events = new DecodedEvents(createInputs("item", "not a number"), application);

    runAllSteps(events);

    assertThat(events.takeEvent(20)).isNull();
    assertThat(events.takeEvent(21)).isEqualTo(21);
  }

  @Test
  void leavesAnUnknownKeyTypeToItsRun() {
    DecodedEvents events = new DecodedEvents(createInputs("removed", "7"), application);

    runAllSteps(events);

    assertThat(events.takeEvent(20)).isNull();
  }

  private static void runAllSteps(DecodedEvents events) {
    while (events.runStep()) {}
  }

  private Integer decodeNumber(byte[] bytes) {
    decodedNumbers.add(Integer.valueOf(new String(bytes, UTF_8)));
    return decodedNumbers.getLast();
  }

  /** Returns inputs whose payload is their index, except for the one at index 20. */
  private static List<Input> createInputs(String keyType, String oddPayload) {
    List<Input> inputs = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      String payload = index == 20 ? oddPayload : Integer.toString(index);
      inputs.add(new Input(index + 1, keyType, "key", payload.getBytes(UTF_8), null));
    }
    return inputs;
  }
}
