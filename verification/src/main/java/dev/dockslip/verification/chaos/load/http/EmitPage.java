package dev.dockslip.verification.chaos.load.http;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Codec;
import dev.dockslip.verification.chaos.application.Receipt;
import java.util.List;

/** The body of a successful fetch. It has megabytes, so it is decoded without a JSON tree. */
public record EmitPage(List<Emit> emits, String cursor) {
  static final Codec<EmitPage> CODEC = Codec.json(EmitPage.class);

  /** The member of an emit that the history records. */
  public record Emit(Receipt value) {
    public Emit {
      requireNonNull(value, "value");
    }
  }

  public EmitPage {
    requireNonNull(emits, "emits");
    requireNonNull(cursor, "cursor");
  }

  List<Receipt> getReceipts() {
    return emits.stream().map(Emit::value).toList();
  }
}
