package dev.dockslip.api.codec;

import org.jspecify.annotations.Nullable;

/**
 * Builds the values of one declared type from the tokens of Jackson's parser, without its general
 * data binding. It either returns what {@link JsonReading} would, or throws, and then the caller
 * decodes the whole document that way. See journal/direct-json.md.
 */
interface DirectReader {
  /** Reads the value whose first token is the current one of {@code parser}. */
  @Nullable Object readValue(ReusableParser parser);
}
