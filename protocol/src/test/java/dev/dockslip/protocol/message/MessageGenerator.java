package dev.dockslip.protocol.message;

import dev.dockslip.protocol.Deployment;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.TraceContext;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Fills message records with random values by reflection, so that new messages are covered too. */
final class MessageGenerator {
  private static final List<String> COMMON_STRINGS = List.of("", "shipment", "hub", "zürich-港-🚚");

  private final RandomGenerator random;

  MessageGenerator(RandomGenerator random) {
    this.random = random;
  }

  /** Returns the records that implement the sealed {@code type}. */
  static Stream<Class<?>> findRecordTypes(Class<?> type) {
    return type.isRecord()
        ? Stream.of(type)
        : Arrays.stream(type.getPermittedSubclasses()).flatMap(MessageGenerator::findRecordTypes);
  }

  Frame createFrame(Class<?> messageType) {
    return new Frame(createLong(), (Message) createValue(messageType));
  }

  private Object createValue(Type type) {
    if (type instanceof ParameterizedType listType) {
      return new ArrayList<>(
          Stream.generate(() -> createValue(listType.getActualTypeArguments()[0]))
              .limit(random.nextInt(5))
              .toList());
    }
    Class<?> rawType = (Class<?>) type;
    if (rawType.equals(TraceContext.class)) {
      return random.nextBoolean()
          ? null
          : new TraceContext(
              "00-%032x-%016x-01".formatted(random.nextLong(), random.nextLong()), "a=b");
    }
    if (rawType.equals(Placement.class)) {
      return createPlacement();
    }
    if (rawType.isRecord()) {
      return createRecord(rawType);
    }
    if (rawType.isSealed()) {
      Class<?>[] subclasses = rawType.getPermittedSubclasses();
      return createValue(subclasses[random.nextInt(subclasses.length)]);
    }
    if (rawType.isEnum()) {
      return rawType.getEnumConstants()[random.nextInt(rawType.getEnumConstants().length)];
    }
    return switch (rawType.getSimpleName()) {
      case "boolean" -> random.nextBoolean();
      case "int", "Integer" -> random.nextInt() >>> random.nextInt(1, Integer.SIZE);
      case "long", "Long" -> createLong();
      case "double" -> random.nextDouble();
      case "UUID" -> new UUID(random.nextLong(), random.nextLong());
      case "String" ->
          random.nextBoolean()
              ? COMMON_STRINGS.get(random.nextInt(COMMON_STRINGS.size()))
              : Long.toHexString(random.nextLong());
      case "byte[]" -> createBytes();
      default -> throw new IllegalArgumentException("no generator for " + type);
    };
  }

  private Object createRecord(Class<?> type) {
    Object[] arguments =
        Arrays.stream(type.getRecordComponents())
            .map(component -> createValue(component.getGenericType()))
            .toArray();
    try {
      return type.getConstructor(
              Arrays.stream(type.getRecordComponents())
                  .map(RecordComponent::getType)
                  .toArray(Class<?>[]::new))
          .newInstance(arguments);
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException("cannot construct " + type, exception);
    }
  }

  private Placement createPlacement() {
    return new Placement(
        (UUID) createValue(UUID.class),
        createLong(),
        createLong(),
        random.nextInt(4, 1000),
        Stream.generate(() -> (Placement.Member) createRecord(Placement.Member.class))
            .limit(random.nextInt(5))
            .toList(),
        random
            .ints(random.nextInt(5), 0, Placement.CONTROL_GROUP_ID)
            .distinct()
            .mapToObj(this::createPartition)
            .toList(),
        createPartition(Placement.CONTROL_GROUP_ID),
        (Deployment) createRecord(Deployment.class));
  }

  private Placement.Partition createPartition(int id) {
    Placement.Partition other = (Placement.Partition) createRecord(Placement.Partition.class);
    return new Placement.Partition(
            id,
            other.firstHash(),
            other.replicas(),
            other.joining(),
            other.leaving(),
            other.generation(),
            other.founders())
        .withOrigin(
            id == Placement.CONTROL_GROUP_ID || random.nextBoolean() ? null : other.origin());
  }

  private long createLong() {
    return random.nextLong() >>> random.nextInt(Long.SIZE);
  }

  private byte[] createBytes() {
    byte[] bytes = new byte[random.nextInt(200)];
    random.nextBytes(bytes);
    return bytes;
  }
}
