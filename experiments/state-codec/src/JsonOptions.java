package dev.dockslip.benchmarks.fleet;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.dockslip.api.Codec;
import dev.dockslip.benchmarks.fleet.CodecBenchmark.Shape;
import dev.dockslip.benchmarks.fleet.application.*;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.TokenStreamFactory.Feature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.module.blackbird.BlackbirdModule;

/** The candidate json-options: what Jackson's remaining switches would gain on events and emits. */
final class JsonOptions {
  @JsonTypeInfo(use = JsonTypeInfo.Id.NONE)
  interface Untyped {}

  interface NeverNull {
    @JsonInclude String key();
    @JsonInclude String eventId();
  }

  static List<Shape<?>> createShapes() {
    return List.of(
        Shape.create("dockslip-json", FleetEvent.class, CodecBenchmark::drawPing),
        createEvents("unchecked", builder -> {}),
        createEvents("no-charset-detection", builder -> {}, Feature.CHARSET_DETECTION),
        createEvents("no-name-table", builder -> {}, Feature.CANONICALIZE_PROPERTY_NAMES),
        createEvents(
            "no-trailing-check",
            builder -> builder.disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)),
        Shape.create(
            "no-type-id",
            createCodec(
                FleetEvent.GpsPing.class,
                builder -> builder.addMixIn(FleetEvent.GpsPing.class, Untyped.class)),
            () -> (FleetEvent.GpsPing) CodecBenchmark.drawPing()),
        Shape.create("dockslip-json", FleetUpdate.class, CodecBenchmark::drawUpdate),
        createEmits("unchecked", builder -> {}),
        createEmits(
            "generated-strings", builder -> builder.addMixIn(FleetUpdate.class, NeverNull.class)));
  }

  private static Shape<?> createEvents(
      String name, Consumer<JsonMapper.Builder> change, Feature... disabled) {
    return Shape.create(
        name, createCodec(FleetEvent.class, change, disabled), CodecBenchmark::drawPing);
  }

  private static Shape<?> createEmits(String name, Consumer<JsonMapper.Builder> change) {
    return Shape.create(name, createCodec(FleetUpdate.class, change), CodecBenchmark::drawUpdate);
  }

  private static <T> Codec<T> createCodec(
      Class<T> type, Consumer<JsonMapper.Builder> change, Feature... disabled) {
    var factory = JsonFactory.builder().recyclerPool(JsonRecyclerPools.threadLocalPool());
    List.of(disabled).forEach(factory::disable);
    JsonMapper.Builder builder =
        JsonMapper.builder(factory.build())
            .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
            .addModule(new BlackbirdModule());
    change.accept(builder);
    JsonMapper mapper = builder.build();
    return Candidates.toCodec(mapper.writerFor(type), mapper.readerFor(type));
  }
}
