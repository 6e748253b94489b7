package dev.dockslip.api.codec;

import org.jspecify.annotations.Nullable;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.io.IOContext;
import tools.jackson.core.json.UTF8StreamJsonParser;
import tools.jackson.core.sym.ByteQuadsCanonicalizer;

/**
 * Jackson's parser of UTF-8, which reads a thread's small documents as one sequence of root values.
 * Creating a parser allocates more than a typical event does.
 */
final class ReusableParser extends UTF8StreamJsonParser {
  /**
   * Bounds the names that a parser collects. It also stays in the young generation, where its many
   * writes of references are cheap.
   */
  private static final int MAX_DOCUMENT_COUNT = 64;

  private static final byte[] NO_BYTES = {};

  private final PlainPropertyScanner scanner = new PlainPropertyScanner();
  private int documentCount;

  ReusableParser(
      IOContext context, int streamFeatures, int formatFeatures, ByteQuadsCanonicalizer names) {
    super(
        ObjectReadContext.empty(),
        context,
        streamFeatures,
        formatFeatures,
        null,
        names,
        NO_BYTES,
        0,
        0,
        0,
        false);
  }

  /** Continues with {@code document}. The previous one must have been read to its end. */
  void setDocument(byte[] document) {
    _inputBuffer = document;
    _inputPtr = 0;
    _inputEnd = document.length;
    documentCount++;
  }

  /**
   * Consumes the next property of the current object and returns its value, if {@link
   * PlainPropertyScanner} recognizes it. Otherwise returns null. The current token stays as it is.
   */
  @Nullable Object tryReadProperty(PlainPropertyScanner.Token name, Kind kind) {
    // Jackson consumes the characters of a skipped string only with its next token.
    if (_tokenIncomplete) {
      return null;
    }
    boolean isFirst = _streamReadContext.getEntryCount() == 0;
    Object value = scanner.scanProperty(_inputBuffer, _inputPtr, isFirst, name, kind);
    if (value != null) {
      _streamReadConstraints.validateStringLength(scanner.endOffset - _inputPtr);
      _inputPtr = scanner.endOffset;
      // Counts the property, so that Jackson requires a comma before the next one.
      _streamReadContext.expectComma();
    }
    return value;
  }

  /** Returns whether only whitespace follows. Unlike {@link #nextToken}, it leaves this open. */
  boolean isAtEnd() {
    for (int offset = _inputPtr; offset < _inputEnd; offset++) {
      if (" \t\r\n".indexOf(_inputBuffer[offset]) < 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether another document may follow the one that {@link #isAtEnd}. */
  boolean isReusable() {
    return documentCount < MAX_DOCUMENT_COUNT
        && _inputEnd <= BoundedJsonFactory.MAX_SHARING_DOCUMENT_BYTES
        && !isClosed();
  }
}
