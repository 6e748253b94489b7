package dev.dockslip.archive.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What every store promises. Each test gets an empty one. */
abstract class ObjectStoreContract {
  private static final byte[] CONTENTS = "0123456789".getBytes(UTF_8);

  ObjectStore store;

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void objectIsReadReplacedAndDeleted() throws IOException {
    assertThat(store.getObject("a/b")).isNull();
    store.putObject("a/b", new byte[3 << 20]);
    assertThat(store.getObject("a/b")).hasSize(3 << 20);
    store.putObject("a/b", CONTENTS);
    assertThat(store.getObject("a/b")).isEqualTo(CONTENTS);
    store.deleteObject("a/b");
    store.deleteObject("a/b");
    assertThat(store.getObject("a/b")).isNull();
  }

  @Test
  void rangeEndsWithTheObject() throws IOException {
    store.putObject("a", CONTENTS);
    assertThat(store.getRange("a", 2, 3)).asString(UTF_8).isEqualTo("234");
    assertThat(store.getRange("a", 8, 100)).asString(UTF_8).isEqualTo("89");
    assertThat(store.getRange("a", 20, 5)).isEmpty();
    assertThat(store.getRange("b", 0, 5)).isNull();
  }

  @Test
  void listingsHaveOnlyDirectChildrenInOrder() throws IOException {
    for (String name : List.of("d/c", "d/a-1", "d/a-0", "d/y/1", "d/x/1", "d/x/2", "dd/e")) {
      store.putObject(name, CONTENTS);
    }
    assertThat(store.listObjects("d/", "", 10)).containsExactly("a-0", "a-1", "c");
    assertThat(store.listObjects("d/", "a", 1)).containsExactly("a-0");
    assertThat(store.listObjects("d/", "a-0", 2)).containsExactly("a-1", "c");
    assertThat(store.listDirectories("d/")).containsExactly("x", "y");
    assertThat(store.listDirectories("")).containsExactly("d", "dd");
    assertThat(store.listObjects("absent/", "", 10)).isEmpty();
    assertThat(store.listDirectories("absent/")).isEmpty();
  }

  @Test
  void listingContinuesPastOnePage() throws IOException {
    List<String> names = IntStream.range(1000, 2010).mapToObj(Integer::toString).toList();
    for (String name : names) {
      store.putObject("d/" + name, CONTENTS);
    }
    assertThat(store.listObjects("d/", "", Integer.MAX_VALUE)).isEqualTo(names);
  }
}
