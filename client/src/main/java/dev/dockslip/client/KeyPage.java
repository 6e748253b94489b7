package dev.dockslip.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page of a listing. Any page may have fewer keys than its limit, or none.
 *
 * @param nextCursor null on the last page
 */
public record KeyPage(List<ListedKey> keys, @Nullable String nextCursor) {}
