import com.fasterxml.jackson.annotation.JsonAlias;
import org.apache.fory.Fory;

/** Prints what Fory's compatible mode makes of a stored value after its class has changed. */
final class ForyEvolution {
  public record Stored(long cents, String city) {}

  public record Removed(long cents) {}

  public record Renamed(long cents, @JsonAlias("city") String location) {}

  public static void main(String[] arguments) {
    byte[] bytes = createFory(Stored.class).serialize(new Stored(5, "Ulm"));
    System.out.println(createFory(Removed.class).deserialize(bytes));
    System.out.println(createFory(Renamed.class).deserialize(bytes));
  }

  private static Fory createFory(Class<?> type) {
    Fory fory = Fory.builder().withXlang(false).withCompatible(true).build();
    fory.register(type, 1000);
    return fory;
  }
}
