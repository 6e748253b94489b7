package dev.dockslip.benchmarks.fleet;

import com.esotericsoftware.kryo.Kryo;
import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import com.esotericsoftware.kryo.serializers.CompatibleFieldSerializer;
import com.esotericsoftware.kryo.serializers.DefaultSerializers;
import com.fasterxml.jackson.annotation.JsonFormat;
import dev.dockslip.api.Codec;
import dev.dockslip.api.codec.VersionedCodec;
import java.util.UUID;
import org.apache.fory.Fory;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.cfg.MapperBuilder;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.avro.AvroMapper;
import tools.jackson.dataformat.cbor.CBORFactory;
import tools.jackson.dataformat.cbor.CBORMapper;
import tools.jackson.dataformat.smile.SmileFactory;
import tools.jackson.dataformat.smile.SmileMapper;
import tools.jackson.module.blackbird.BlackbirdModule;

/** The compared codecs. Only those named dockslip-* check that a value is exact. */
final class Candidates {
  private Candidates() {}

  /** json, smile and cbor take the suffixes -blackbird and -positional. */
  static <T> Codec<T> createCodec(String name, Class<T> type) {
    var pool = JsonRecyclerPools.threadLocalPool();
    return switch (name.replaceAll("-blackbird|-positional", "")) {
      case "dockslip-packed" -> {
        VersionedCodec<T> codec = VersionedCodec.fromCodec(Codec.strictJson(type));
        yield Codec.of(value -> codec.encodeStored(value, 1 << 20), codec::decodeStored);
      }
      case "dockslip-strict-json" -> Codec.strictJson(type);
      case "dockslip-json" -> Codec.json(type);
      case "json" -> createJackson(
          JsonMapper.builder(JsonFactory.builder().recyclerPool(pool).build()), name, type);
      case "smile" -> createJackson(
          SmileMapper.builder(SmileFactory.builder().recyclerPool(pool).build()), name, type);
      case "cbor" -> createJackson(
          CBORMapper.builder(CBORFactory.builder().recyclerPool(pool).build()), name, type);
      case "avro" -> {
        AvroMapper mapper = new AvroMapper();
        var schema = mapper.schemaFor(type);
        yield toCodec(mapper.writerFor(type).with(schema), mapper.readerFor(type).with(schema));
      }
      case "fory" -> createFory(type, !name.endsWith("-positional"));
      case "kryo" -> createKryo(type, !name.endsWith("-positional"));
      default -> throw new IllegalArgumentException("unknown candidate " + name);
    };
  }

  private static <T> Codec<T> createJackson(MapperBuilder<?, ?> builder, String name, Class<T> type) {
    builder.enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER);
    if (name.endsWith("-blackbird")) {
      builder.addModule(new BlackbirdModule());
    }
    if (name.endsWith("-positional")) {
      builder.annotationIntrospector(
          new JacksonAnnotationIntrospector() {
            @Override
            public JsonFormat.Value findFormat(MapperConfig<?> config, Annotated annotated) {
              return annotated instanceof AnnotatedClass && annotated.getName().startsWith("dev.")
                  ? JsonFormat.Value.forShape(JsonFormat.Shape.ARRAY)
                  : null;
            }
          });
    }
    ObjectMapper mapper = builder.build();
    return toCodec(mapper.writerFor(type), mapper.readerFor(type));
  }

  static <T> Codec<T> toCodec(ObjectWriter writer, ObjectReader reader) {
    return Codec.of(writer::writeValueAsBytes, reader::readValue);
  }

  private static <T> Codec<T> createFory(Class<T> type, boolean storesNames) {
    Fory fory =
        Fory.builder().withXlang(false).withCompatible(storesNames)
            .requireClassRegistration(false).build();
    return Codec.of(fory::serialize, bytes -> type.cast(fory.deserialize(bytes)));
  }

  private static <T> Codec<T> createKryo(Class<T> type, boolean storesNames) {
    Kryo kryo = new Kryo();
    kryo.setRegistrationRequired(false);
    kryo.addDefaultSerializer(UUID.class, DefaultSerializers.UUIDSerializer.class);
    if (storesNames) {
      kryo.setDefaultSerializer(CompatibleFieldSerializer.class);
    }
    Output output = new Output(1 << 16);
    return Codec.of(
        value -> {
          output.reset();
          kryo.writeObject(output, value);
          return output.toBytes();
        },
        bytes -> kryo.readObject(new Input(bytes), type));
  }
}
