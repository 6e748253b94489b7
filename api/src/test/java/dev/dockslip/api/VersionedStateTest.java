package dev.dockslip.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class VersionedStateTest {
  record First(String name) {}

  record Second(String title) {}

  private static final ValueState<First> VERSION_1 = ValueState.of("item", First.class);
  private static final ValueState<Second> VERSION_2 =
      VERSION_1.migrateTo(Second.class, first -> new Second(first.name()));
  private static final ValueState<String> VERSION_3 =
      VERSION_2.migrateTo(Codec.utf8(), Second::title);

  @Test
  void versionOneIsStoredUnchangedAndLaterOnesStayJson() {
    assertThat(VERSION_1.codec().encode(new First("a")))
        .asString(UTF_8)
        .isEqualTo("{\"name\":\"a\"}");
    assertThat(VERSION_2.codec().encode(new Second("a")))
        .asString(UTF_8)
        .isEqualTo("{\"$version\":2,\"value\":{\"title\":\"a\"}}");
  }

  @Test
  void everyEarlierVersionIsMigrated() {
    assertThat(VERSION_3.codec().decode(VERSION_1.codec().encode(new First("a")))).isEqualTo("a");
    assertThat(VERSION_3.codec().decode(VERSION_2.codec().encode(new Second("b")))).isEqualTo("b");
    assertThat(VERSION_3.codec().decode(VERSION_3.codec().encode(""))).isEmpty();
  }

  @Test
  void newerVersionIsRefusedEvenByACodecThatAcceptsAnyBytes() {
    MapState<String> names = new MapState<>("names", Codec.utf8());
    byte[] newer = names.migrateTo(Integer.class, String::length).valueCodec().encode(3);

    assertThatThrownBy(() -> names.valueCodec().decode(newer))
        .hasMessage("the value has version 2, but this code knows the versions up to 1");
  }

  @Test
  void valueThatLooksLikeAnEnvelopeIsPreserved() {
    Codec<String> codec = new ValueState<>("text", Codec.utf8()).codec();

    for (String text : List.of("{\"$version\":2,\"value\":1}", "{\"$version\":", "{\"$", "")) {
      assertThat(codec.decode(codec.encode(text))).isEqualTo(text);
    }
  }

  @Test
  void migrationToNullFails() {
    Codec<String> codec = VERSION_1.<String>migrateTo(Codec.utf8(), first -> null).codec();

    assertThatThrownBy(() -> codec.decode(VERSION_1.codec().encode(new First("a"))))
        .hasMessage("the migration from version 1 returned null");
  }
}
