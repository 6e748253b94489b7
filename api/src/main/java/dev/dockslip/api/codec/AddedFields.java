package dev.dockslip.api.codec;

import dev.dockslip.api.codec.StateTree.Scalar;
import dev.dockslip.api.codec.StateTree.Struct;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.DeserializationProblemHandler;

/**
 * The stored fields that one run of a handler has read, and that its classes lack because another
 * version has added them. Each follows its Java object into the run's writes. Only the root of a
 * slot, which is a value state or a map entry, also passes them on to a new object, if the run has
 * read no other of its class hierarchy. Where a new object may be the changed copy of any other,
 * even of another subtype, the write fails. See journal/added-fields.md.
 */
public final class AddedFields {
  /** A stored object. Two reads of the same bytes give equal owners. */
  private record Owner(Object slot, int index, Class<?> type, Map<String, StateTree> fields) {
    boolean hasValue() {
      return !fields.values().stream().allMatch(Scalar.NULL::equals);
    }

    boolean canBeCopiedTo(Class<?> newType) {
      return type == newType
          || Classes.streamHierarchy(type)
              .anyMatch(supertype -> supertype.isAssignableFrom(newType));
    }
  }

  private final IdentityHashMap<Object, Owner> ownersByObject = new IdentityHashMap<>();
  private final Map<Object, Set<Owner>> ownersBySlot = new HashMap<>();
  private final Map<Object, Owner> rootsBySlot = new HashMap<>();

  /** The owners with an added value that are no longer stored, by class. */
  private final Map<Class<?>, Set<Owner>> removedOwners = new HashMap<>();

  private final Set<Class<?>> classesOfNewObjects = new HashSet<>();
  private final Set<Owner> rebuiltRoots = new HashSet<>();
  private final Set<Owner> movedOwners = new HashSet<>();

  /**
   * Returns null unless added fields are all that keeps {@code stored} from decoding. If a field of
   * a class is absent too, it may have been renamed or moved.
   */
  public <T> @Nullable T tryDecode(Object slot, VersionedCodec<T> versioned, byte[] stored) {
    JsonCodec<T> codec = versioned.findStateJson();
    PackedValue packed = PackedValue.parseBytes(stored);
    if (codec == null || packed == null || packed.version() != versioned.getVersion()) {
      return null;
    }
    try {
      Set<String> addedNames = new HashSet<>();
      T value = decodeLeniently(codec, stored, addedNames);
      List<Map.Entry<Struct, Struct>> pairs = new ArrayList<>();
      if (!ObjectTrees.matchTrees(
          StateTree.fromPacked(stored),
          ObjectTrees.createTree(codec, value),
          (whole, part) -> pairs.add(Map.entry(whole, part)))) {
        return null;
      }
      addOwners(slot, pairs, addedNames);
      replaceRoot(slot, ownersByObject.get(value));
      return value;
    } catch (RuntimeException undecodable) {
      return null;
    }
  }

  /**
   * Returns the stored form of {@code value} with its objects' added fields, or null without any.
   *
   * @param isClassOfOtherRead tells whether a value without added fields had an object of a class
   * @throws IllegalArgumentException if it is uncertain to which object an added field belongs
   */
  public <T> byte @Nullable [] encodeValue(
      Object slot, VersionedCodec<T> versioned, T value, Predicate<Class<?>> isClassOfOtherRead) {
    JsonCodec<T> codec = versioned.findStateJson();
    if (codec == null) {
      clearSlots(slot::equals);
      return null;
    }
    Owner previousRoot = rootsBySlot.get(slot);
    if (previousRoot != null
        && previousRoot.type() == value.getClass()
        && !ownersByObject.containsKey(value)
        && ownersByObject.values().stream()
            .allMatch(owner -> owner.equals(previousRoot) || !owner.canBeCopiedTo(value.getClass()))
        && Classes.streamHierarchy(value.getClass()).noneMatch(isClassOfOtherRead)) {
      ownersByObject.put(value, previousRoot);
      rebuiltRoots.add(previousRoot);
    }
    StateTree tree = ObjectTrees.createTree(codec, value);
    Set<Owner> owners = addFields(tree, previousRoot);
    replaceOwners(slot, owners);
    replaceRoot(slot, ownersByObject.get(value));
    checkCertain();
    if (owners.stream().allMatch(owner -> owner.fields().isEmpty())) {
      return null;
    }
    byte[] bytes = tree.toPacked(versioned.getVersion());
    codec.compareValues(value, decodeLeniently(codec, bytes, new HashSet<>()));
    return bytes;
  }

  /**
   * Records that the slots that match {@code condition} are now empty.
   *
   * @throws IllegalArgumentException if an earlier write may have been the copy of their content
   */
  public void clearSlots(Predicate<Object> condition) {
    for (Object slot : ownersBySlot.keySet().stream().filter(condition).toList()) {
      replaceOwners(slot, Set.of());
      replaceRoot(slot, null);
    }
    checkCertain();
  }

  private void addOwners(
      Object slot, List<Map.Entry<Struct, Struct>> pairs, Set<String> addedNames) {
    Set<Owner> owners = new HashSet<>();
    for (Map.Entry<Struct, Struct> pair : pairs) {
      Map<String, StateTree> fields = new LinkedHashMap<>(pair.getKey().properties());
      fields.keySet().retainAll(addedNames);
      fields.keySet().removeAll(pair.getValue().properties().keySet());
      Object source = pair.getValue().source();
      if (source == null && fields.isEmpty()) {
        continue;
      }
      if (source == null) {
        throw new IllegalArgumentException(
            "a custom serializer hides the owner of " + fields.keySet());
      }
      Owner owner = new Owner(slot, owners.size(), source.getClass(), fields);
      Owner other = ownersByObject.put(source, owner);
      if (other != null && !other.fields().equals(fields)) {
        throw new IllegalArgumentException("a constant has different values of " + fields.keySet());
      }
      owners.add(owner);
    }
    ownersBySlot.put(slot, owners);
  }

  /** Adds to each struct of {@code tree} the fields of its source's owner, and returns those. */
  @SuppressWarnings("ReferenceEquality")
  private Set<Owner> addFields(StateTree tree, @Nullable Owner previousRoot) {
    List<Struct> structs = new ArrayList<>();
    ObjectTrees.matchTrees(tree, tree, (struct, same) -> structs.add(struct));
    Set<Owner> owners = new HashSet<>();
    for (Struct struct : structs) {
      Owner owner = ownersByObject.get(struct.source());
      if (owner != null) {
        owner.fields().forEach(struct.properties()::putIfAbsent);
        owners.add(owner);
        if (struct != tree || !owner.equals(previousRoot)) {
          movedOwners.add(owner);
        }
      } else if (struct.source() != null) {
        classesOfNewObjects.add(struct.source().getClass());
      }
    }
    return owners;
  }

  private void replaceOwners(Object slot, Set<Owner> owners) {
    for (Owner previous : ownersBySlot.getOrDefault(slot, Set.of())) {
      if (previous.hasValue()) {
        removedOwners.computeIfAbsent(previous.type(), type -> new HashSet<>()).add(previous);
      }
    }
    owners.forEach(
        owner -> removedOwners.getOrDefault(owner.type(), new HashSet<>()).remove(owner));
    ownersBySlot.put(slot, owners);
  }

  private void replaceRoot(Object slot, @Nullable Owner root) {
    rootsBySlot.compute(slot, (key, previous) -> root);
  }

  private void checkCertain() {
    for (Set<Owner> owners : removedOwners.values()) {
      Owner owner = owners.isEmpty() ? null : owners.iterator().next();
      if (owner != null && classesOfNewObjects.stream().anyMatch(owner::canBeCopiedTo)) {
        throw createAmbiguity(owner, "was removed");
      }
    }
    for (Owner owner : rebuiltRoots) {
      if (owner.hasValue() && movedOwners.contains(owner)) {
        throw createAmbiguity(owner, "was moved");
      }
    }
  }

  private static IllegalArgumentException createAmbiguity(Owner owner, String event) {
    return new IllegalArgumentException(
        "a %s with the fields %s %s, and a new one may or may not be its changed copy"
            .formatted(owner.type().getSimpleName(), owner.fields().keySet(), event));
  }

  private static <T> T decodeLeniently(
      JsonCodec<T> codec, byte[] stored, Set<String> skippedNames) {
    return codec.decodeTokens(
        PackedValue.readMarkedTokens(new PackedReader(stored)),
        new DeserializationProblemHandler() {
          @Override
          public boolean handleUnknownProperty(
              DeserializationContext context,
              JsonParser parser,
              ValueDeserializer<?> deserializer,
              Object beanOrClass,
              String name) {
            skippedNames.add(name);
            parser.skipChildren();
            return true;
          }
        });
  }
}
