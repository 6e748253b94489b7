package dev.dockslip.engine.key;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.api.codec.VersionedCodec;
import dev.dockslip.engine.invocation.KeyData;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.key.RowDictionary.Kind;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Extends a leader's {@link RowDictionary} by what its keys write. Entries are never removed, so
 * their number is bounded, and rows hold any further names and schemas themselves.
 */
final class DictionaryBuilder {
  static final int MAX_NAME_COUNT = 1024;
  private static final int MAX_NAME_LENGTH = 64;
  private static final int MAX_SCHEMA_COUNT = 256;

  /** A name that contains an id then neither fills the dictionary nor outlives its key. */
  static final int MIN_KEYS_PER_NAME = 8;

  private final Journal journal;

  /** False with an erasure deadline: a name can be personal data, and would outlive its keys. */
  private final boolean addsNames;

  /** The hashes of the keys that have written each name without an entry. Cleared when full. */
  private final Map<String, Set<Integer>> keyHashesByName = new HashMap<>();

  private RowDictionary dictionary;

  DictionaryBuilder(Journal journal, boolean addsNames) {
    this.addsNames = addsNames;
    this.journal = journal;
    dictionary = RowDictionary.load(journal);
  }

  /** Returns the dictionary as of the open entry. */
  RowDictionary getDictionary() {
    return dictionary;
  }

  /** Considers what {@code data} has written in full, and lets its next writes use the result. */
  void offerLiterals(KeyId keyId, KeyData data) {
    KeyData.Literals literals = data.takeLiterals();
    if (literals != null) {
      literals.names().forEach(name -> offerName(keyId, name));
      literals.values().forEach(this::offerValue);
    }
    data.setDictionary(dictionary);
  }

  private void offerName(KeyId writer, String name) {
    if (!addsNames
        || dictionary.getEntryCount(Kind.NAME) == MAX_NAME_COUNT
        || name.length() > MAX_NAME_LENGTH
        || dictionary.findNameId(name) != RowDictionary.NO_ID) {
      return;
    }
    if (keyHashesByName.size() == MAX_NAME_COUNT) {
      keyHashesByName.clear();
    }
    Set<Integer> keyHashes = keyHashesByName.computeIfAbsent(name, _ -> new HashSet<>(2));
    if (keyHashes.add(writer.hashCode()) && keyHashes.size() == MIN_KEYS_PER_NAME) {
      keyHashesByName.remove(name);
      addEntry(Kind.NAME, name.getBytes(UTF_8));
    }
  }

  /** A schema comes from a class, and holds no data, so its first value adds it. */
  private void offerValue(byte[] value) {
    if (dictionary.getEntryCount(Kind.SCHEMA) < MAX_SCHEMA_COUNT
        && dictionary.findSchemaId(value) == RowDictionary.NO_ID) {
      int length = VersionedCodec.measureSchema(value);
      if (length > 0) {
        addEntry(Kind.SCHEMA, Arrays.copyOf(value, length));
      }
    }
  }

  private void addEntry(Kind kind, byte[] value) {
    byte[] key = dictionary.createNextRowKey(kind);
    journal.insert(key, value);
    dictionary = dictionary.withRow(key, value);
  }
}
