package dev.dockslip.engine.key;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.processor.LeaderFixture;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeyQueriesTest {
  /** Earlier releases stored errors without truncating them. */
  @Test
  void pageOfFailuresIsBoundedByItsErrors() {
    Journal journal = new LeaderFixture().journal;
    for (long id = 0; id < 30; id++) {
      journal.putBacklog(
          Table.DEAD_LETTER.startKey(new KeyId("item", "key")).writeLong(id).toByteArray(),
          new ByteWriter().writeString("x".repeat(100_000)));
    }
    KeyQueries queries =
        new KeyQueries(journal, /* keys= */ null, /* calls= */ null, /* recentRecords= */ null);

    List<Long> invocationIds = new ArrayList<>();
    byte[] pageToken = new byte[0];
    do {
      Response.Failures page =
          queries.listFailures(
              new Request.ListFailures(0, Request.FailureKind.DEAD_LETTER, pageToken));
      assertThat(page.failures().size()).isLessThanOrEqualTo(11);
      page.failures().forEach(failure -> invocationIds.add(failure.invocationId()));
      pageToken = page.nextPageToken();
    } while (pageToken.length > 0);

    assertThat(invocationIds).isEqualTo(LongStream.range(0, 30).boxed().toList());
  }
}
