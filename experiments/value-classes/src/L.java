package j;
import lombok.*; import lombok.extern.jackson.Jacksonized; import java.util.*; import java.time.*;
import com.fasterxml.jackson.databind.annotation.*;
public class L {
 @lombok.Value @Builder public static class V { String id; @Builder.Default int count = 1; @Builder.Default String unit = "kg"; @Singular List<String> tags; }
 @lombok.Value @Builder @Jacksonized @JsonNaming(com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy.class) public static class Jk { String parcelId; @Builder.Default int count = 1; @Singular List<String> tags; @Singular Map<String,Integer> sizes; }
 @Data @Builder @NoArgsConstructor @AllArgsConstructor public static class D { String id; @Builder.Default int count = 1; boolean isOpen; int xIndex; }
 @Data public static class R { final String id; int count = 9; @NonNull String unit = "kg"; }
 @Data @lombok.experimental.Accessors(prefix="m") public static class Pre { String mName; int mCount; }
 public static class Plain { final String id; int count = 1; List<String> tags = new ArrayList<>(); public Plain(String id) { this.id = id; } }
 public static class Swapped { int count = 1; final String id; public Swapped(String id) { this.id = id; } }
 public static class Coalesce { final String id; final String unit; public Coalesce(String id, String unit) { this.id = id; this.unit = unit == null ? "kg" : unit; } }
 public static class Gs { @com.google.gson.annotations.SerializedName(value="amt", alternate={"a"}) long amount; E e; enum E { @com.google.gson.annotations.SerializedName("1st") FIRST } }
 public record GsR(@com.google.gson.annotations.SerializedName("amt") long amount) {}
 public static class Jb { @jakarta.json.bind.annotation.JsonbProperty("amt") public long amount; }
 public record JbR(@jakarta.json.bind.annotation.JsonbProperty("amt") long amount) {}
 public static class JbC { final long amount; @jakarta.json.bind.annotation.JsonbCreator public JbC(@jakarta.json.bind.annotation.JsonbProperty("amt") long a) { amount = a; } public long getAmount() { return amount; } }
 public static class JbS { long amount; @jakarta.json.bind.annotation.JsonbProperty("amt") public void setAmount(long a) { amount = a; } }
 public static class JbD { @jakarta.json.bind.annotation.JsonbDateFormat("dd.MM.yyyy") public LocalDate day; }
 public static class Xml { @jakarta.xml.bind.annotation.XmlElement(name="amt") public long amount; }
 @JsonNaming(com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy.class) public record Sn(long amountCents) {}
 public record J2Using(@JsonDeserialize(using=com.fasterxml.jackson.databind.deser.std.StringDeserializer.class) String s) {}
 public record J2Time(@JsonDeserialize(using=com.fasterxml.jackson.datatype.jsr310.deser.LocalDateDeserializer.class) LocalDate d) {}
 public record J2Tree(com.fasterxml.jackson.databind.node.ObjectNode n) {}
 @org.immutables.value.Value.Immutable @JsonSerialize(as=ImmutableIm.class) @JsonDeserialize(as=ImmutableIm.class) public interface Im { String id(); @org.immutables.value.Value.Default default int count() { return 1; } @org.immutables.value.Value.Default default String unit() { return "kg"; } List<String> tags(); Optional<String> note(); }
 @org.immutables.value.Value.Immutable public interface Bare { String id(); @org.immutables.value.Value.Default default int count() { return 1; } }
 @com.google.auto.value.AutoValue @JsonDeserialize(builder=AutoValue_L_Av.Builder.class) public abstract static class Av { @com.fasterxml.jackson.annotation.JsonProperty("id") public abstract String id(); @com.fasterxml.jackson.annotation.JsonProperty("count") public abstract int count();
  @com.google.auto.value.AutoValue.Builder public abstract static class Builder { @com.fasterxml.jackson.annotation.JsonProperty("id") public abstract Builder id(String v); @com.fasterxml.jackson.annotation.JsonProperty("count") public abstract Builder count(int v); public abstract Av build(); } }
 @com.google.auto.value.AutoValue public abstract static class Av2 { public abstract String id(); public abstract int count(); @com.fasterxml.jackson.annotation.JsonCreator public static Av2 of(@com.fasterxml.jackson.annotation.JsonProperty("id") String id, @com.fasterxml.jackson.annotation.JsonProperty("count") int c) { return new AutoValue_L_Av2(id, c); } }
 public static class Guava { List<String> l = com.google.common.collect.ImmutableList.of("a","b"); Set<String> s = com.google.common.collect.ImmutableSet.of("a","b"); Map<String,Integer> m = com.google.common.collect.ImmutableMap.of("a",1); Map<String,Integer> m2 = com.google.common.collect.ImmutableMap.of("a",1,"b",2); List<String> e = com.google.common.collect.ImmutableList.of(); }
}
