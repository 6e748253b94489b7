package dev.dockslip.engine.invocation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.api.Codec;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.Service;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.leader.StoredRecord;
import dev.dockslip.engine.replay.KeyReplay;
import dev.dockslip.engine.replay.ReplayResult;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.storage.state.InMemoryStateStore;
import java.net.URI;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CallIdReplayTest {
  private static final UUID CLUSTER_ID = new UUID(1, 2);
  private static final KeyId KEY = new KeyId("item", "key");
  private static final byte[] BODY = {1};
  private static final Service<byte[], byte[]> SERVICE =
      new Service<>("service", Codec.bytes(), Codec.bytes());

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replayDerivesTheCallIdsOfEitherFormat(boolean isFormat2) {
    StableIds ids = new StableIds(CLUSTER_ID, 1, KEY, 1);
    String callId =
        isFormat2
            ? ids.deriveId(StableIds.Purpose.ASYNC_CALL, "call", 0).toString()
            : ids.deriveCallId(StableIds.Purpose.ASYNC_CALL, "call", 0, SERVICE.name(), BODY);
    Application application =
        Application.builder()
            .addKeyType(
                new KeyType<>("item", Codec.bytes()),
                (context, event) -> context.callAsync("call", SERVICE, event))
            .addService(SERVICE, URI.create("http://service.invalid/"))
            .build();

    ReplayResult result =
        KeyReplay.replayRecords(
            CLUSTER_ID,
            1,
            application,
            new Response.KeyName("item", "key"),
            List.of(encodeRecord(callId)));

    assertThat(result.difference()).isNull();
    assertThat(result.matchedCount()).isOne();
  }

  private static byte[] encodeRecord(String callId) {
    Effects effects = new Effects();
    effects.asyncCalls.add(new CallRequest(callId, "call", SERVICE.name(), BODY));
    Trigger trigger = new Trigger.Event("cproducer", 1, BODY, null);
    Invocation invocation =
        new Invocation(1, 1, 0, trigger, List.of(), VersionPin.NONE, 0, false, 0);
    byte[] inlineData =
        new KeyData(KEY, new InMemoryStateStore().openPartition(0)).encodeInlinePart();
    return new StoredRecord(0, invocation, "", inlineData, List.of(), List.of(), effects).encode();
  }
}
