package dev.dockslip.api.codec;

import dev.dockslip.api.dialect.DeclarationCheck;

/** What the JSON codecs of all application versions share. */
public final class CodecCaches {
  private CodecCaches() {}

  /** Drops every cached reference to a class, so that unused class loaders can be collected. */
  public static void clearCaches() {
    Mappers.clearCaches();
    Format1Requests.clearCaches();
    Classes.clearTypeCache();
    DeclarationCheck.clearTypeCache();
  }
}
