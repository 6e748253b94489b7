package dev.dockslip.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

/** A gzip body may consist of several members, as concatenated files do. */
class GzipMemberTest {
  private static final int MEMBER_COUNT = 100_000;

  @Test
  void concatenatedMembersAreRead() throws IOException {
    assertThat(readMembers("a", "", "")).isEqualTo("a".repeat(MEMBER_COUNT));
  }

  @Test
  void longSequenceOfEmptyMembersIsRefused() {
    assertThatThrownBy(() -> readMembers(""))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("empty");
  }

  private static String readMembers(String... texts) throws IOException {
    ByteArrayOutputStream members = new ByteArrayOutputStream();
    for (String text : texts) {
      try (GZIPOutputStream member = new GZIPOutputStream(members)) {
        member.write(text.getBytes(UTF_8));
      }
    }
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    for (int index = 0; index < MEMBER_COUNT; index++) {
      members.writeTo(body);
    }
    try (InputStream content = ContentCodings.openContent("gzip", body.toByteArray())) {
      return new String(content.readAllBytes(), UTF_8);
    }
  }
}
