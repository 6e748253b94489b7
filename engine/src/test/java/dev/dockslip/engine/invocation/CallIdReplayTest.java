package dev.dockslip.engine.invocation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.api.Codec;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.Service;
import dev.dockslip.engine.history.StoredRecord;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.replay.KeyReplay;
import dev.dockslip.engine.replay.ReplayResult;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.storage.state.InMemoryStateStore;
import java.net.URI;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CallIdReplayTest {
  private static final UUID CLUSTER_ID = new UUID(1, 2);
  private static final KeyId KEY = new KeyId("item", "key");
  private static final byte[] BODY = {1};
  private static final Service<byte[], byte[]> SERVICE =
      new Service<>("service", Codec.bytes(), Codec.bytes());
  static final InvocationEnvironment.PreviewSink NO_WATCHERS =
      new InvocationEnvironment.PreviewSink() {
        @Override
        public boolean isWatched(String output) {
          return false;
        }

        @Override
        public void publishPreview(Response.Preview preview) {}
      };

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replayDerivesTheCallIdsOfEitherFormat(boolean isFormat2) {
    StableIds ids = new StableIds(CLUSTER_ID, 1, KEY, 1);
    String callId =
        isFormat2
            ? ids.deriveId(StableIds.Purpose.ASYNC_CALL, "call", 0).toString()
            : ids.deriveCallId(StableIds.Purpose.ASYNC_CALL, "call", 0, SERVICE.name(), BODY);
    Application application =
        createApplication((context, event) -> context.callAsync("call", SERVICE, event));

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

  @Test
  void invocationOfFormat2RepeatsARequestThatContainsAnAsynchronousCallId() {
    StableIds ids = new StableIds(CLUSTER_ID, 1, KEY, 1);
    String callId = ids.deriveId(StableIds.Purpose.CALL, "call", 0).toString();
    String asyncCallId = ids.deriveId(StableIds.Purpose.ASYNC_CALL, "call", 0).toString();
    Invocation invocation =
        createInvocation()
            .withOpenCall(
                new CallRequest(callId, "call", SERVICE.name(), asyncCallId.getBytes(UTF_8)), "1")
            .withCallResult(callId, new AttemptResult.Definite(0, BODY));
    Application application =
        createApplication(
            (context, event) ->
                context.call(
                    "call", SERVICE, context.callAsync("call", SERVICE, event).getBytes(UTF_8)));

    InvocationEnvironment environment =
        new InvocationEnvironment(CLUSTER_ID, 1, application, NO_WATCHERS);

    RunResult result =
        new InvocationContext(environment, KEY, invocation, createKeyData()).runHandler();

    assertThat(result).isInstanceOf(RunResult.Succeeded.class);
  }

  private static Application createApplication(KeyedHandler<byte[]> handler) {
    return Application.builder()
        .addKeyType(new KeyType<>("item", Codec.bytes()), handler)
        .addService(SERVICE, URI.create("http://service.invalid/"))
        .build();
  }

  private static KeyData createKeyData() {
    return new KeyData(KEY, new InMemoryStateStore().openPartition(0));
  }

  private static Invocation createInvocation() {
    Trigger trigger = new Trigger.Event("cproducer", 1, BODY, null);
    return new Invocation(1, 1, 0, trigger, List.of(), VersionPin.NONE, 0, false, 0);
  }

  private static byte[] encodeRecord(String callId) {
    Effects effects = new Effects();
    effects.asyncCalls.add(new CallRequest(callId, "call", SERVICE.name(), BODY));
    byte[] inlineData = createKeyData().encodeInlinePart();
    return new StoredRecord(0, createInvocation(), "", inlineData, List.of(), List.of(), effects)
        .encode();
  }
}
