package dev.dockslip.api.codec;

import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the container behind a wrapper from {@link java.util.Collections}. */
final class CollectionWrappers {
  private static final ClassValue<Boolean> IS_WRAPPER =
      Classes.memoize(
          type ->
              type.getName()
                  .matches(
                      "java\\.util\\.Collections\\$(Unmodifiable|Synchronized|Checked|SetFromMap|SequencedSetFromMap)\\w*"));

  private CollectionWrappers() {}

  static boolean isUnmodifiableWrapper(Object value) {
    return value.getClass().getName().startsWith("java.util.Collections$Unmodifiable");
  }

  /** Returns the innermost container that {@code value} wraps, or else {@code value}. */
  static Object unwrapContainer(Object value) {
    if (!IS_WRAPPER.get(value.getClass())) {
      return value;
    }
    try (FieldVisitor visitor = new FieldVisitor()) {
      visitor.writeObject(value);
      return visitor.container == null ? value : visitor.container;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** A wrapper's serialized form holds its container. Replacing that with null ends the walk. */
  private static final class FieldVisitor extends ObjectOutputStream {
    private @Nullable Object container;

    FieldVisitor() throws IOException {
      super(OutputStream.nullOutputStream());
      enableReplaceObject(true);
    }

    @Override
    protected @Nullable Object replaceObject(Object object) {
      if (IS_WRAPPER.get(object.getClass())) {
        return object;
      }
      if (container == null && (object instanceof Collection || object instanceof Map)) {
        container = object;
      }
      return null;
    }
  }
}
