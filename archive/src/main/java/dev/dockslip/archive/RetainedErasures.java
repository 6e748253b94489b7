package dev.dockslip.archive;

import java.io.IOException;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The items of each {@link ErasureLedger} that have expired, but that a versioned bucket still
 * stores. It then also stores the erased data, which has expired together with them.
 */
public final class RetainedErasures {
  private static final Pattern ITEM_NAME =
      Pattern.compile(".*/erasures/[0-9a-f]{16}-([0-9a-f]{16})");

  private RetainedErasures() {}

  /** Lists the names of those items whose erasure precedes {@code time}. */
  public static List<String> listNamesBefore(Archive archive, Instant time) throws IOException {
    return archive.getStore().listRetainedVersions(archive.getDirectory()).stream()
        .map(ITEM_NAME::matcher)
        .filter(Matcher::matches)
        .filter(
            name ->
                Instant.ofEpochMilli(HexFormat.fromHexDigitsToLong(name.group(1))).isBefore(time))
        .map(Matcher::group)
        .toList();
  }
}
