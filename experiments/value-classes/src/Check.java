import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.api.Codec;
import dev.dockslip.api.codec.VersionedCodec;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** Decodes each line of a file, "CLASS JSON", and then stores the value as a message and as state. */
public class Check {
  public static void main(String[] arguments) throws Exception {
    for (String line : Files.readAllLines(Path.of(arguments[0]))) {
      String[] parts = line.split(" ", 2);
      System.out.println(line + " => " + checkCase(Class.forName(parts[0]), parts[1]));
    }
  }

  private static <T> String checkCase(Class<T> type, String json) throws Exception {
    T value;
    try {
      value = switch (json) {
        case "new" -> type.getConstructor().newInstance();
        case "module" -> type.cast(type.getField("MODULE$").get(null));
        default -> Codec.json(type).decode(json.getBytes(UTF_8));
      };
    } catch (RuntimeException refusal) {
      return "refused with " + refusal.getClass().getSimpleName();
    }
    return describeValue(value)
        + "; message " + checkWrite(Codec.json(type), value)
        + "; state " + checkWrite(Codec.strictJson(type), value);
  }

  private static <T> String checkWrite(Codec<T> codec, T value) throws Exception {
    VersionedCodec<T> versioned = VersionedCodec.fromCodec(codec);
    byte[] stored;
    try {
      stored = versioned.encodeStored(value, Integer.MAX_VALUE);
    } catch (IllegalArgumentException refusal) {
      return "refused";
    }
    return describeValue(versioned.decodeStored(stored)).equals(describeValue(value))
        ? new String(VersionedCodec.unpackValue(stored), UTF_8)
        : "CHANGED";
  }

  private static String describeValue(Object value) throws Exception {
    if (value == null || value instanceof Map || value instanceof Enum) {
      return String.valueOf(value);
    }
    List<String> parts = new ArrayList<>();
    if (value instanceof Collection<?> elements) {
      for (Object element : elements) {
        parts.add(describeValue(element));
      }
      return parts.toString();
    } else if (value.getClass().getClassLoader() == null) {
      return value.toString();
    }
    for (Class<?> type = value.getClass(); type.getClassLoader() != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        field.setAccessible(true);
        if (field.getName().matches("INSTANCE|MODULE\\$")) {
          return (field.get(null) == value ? "" : "COPY of ") + type.getSimpleName();
        } else if (!Modifier.isStatic(field.getModifiers()) && !field.getName().endsWith("$delegate")) {
          parts.add(field.getName() + "=" + describeValue(field.get(value)));
        }
      }
    }
    return "(" + String.join(", ", parts) + ")";
  }
}
