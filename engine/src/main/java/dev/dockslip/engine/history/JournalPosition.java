package dev.dockslip.engine.history;

import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.message.ErrorCode;

/**
 * The start of a page of a key's journal, and so its page token.
 *
 * @param estimatedIndex that of an entry, or 0 past the journal's end
 * @param skipCount how many of the key's newest records in that entry precede the page
 */
record JournalPosition(KeyId keyId, long estimatedIndex, int skipCount) {
  static JournalPosition decodeToken(KeyId keyId, byte[] token) {
    if (token.length != Long.BYTES + Integer.BYTES) {
      throw createTokenException(keyId);
    }
    ByteReader reader = new ByteReader(token);
    JournalPosition position = new JournalPosition(keyId, reader.readLong(), reader.readInt());
    if (position.estimatedIndex <= 0 || position.skipCount < 0) {
      throw createTokenException(keyId);
    }
    return position;
  }

  static RequestException createTokenException(KeyId keyId) {
    return new RequestException(
        ErrorCode.INVALID_REQUEST, "the page token is not from the journal of key " + keyId);
  }

  byte[] encodeToken() {
    return new ByteWriter().writeLong(estimatedIndex).writeInt(skipCount).toByteArray();
  }
}
