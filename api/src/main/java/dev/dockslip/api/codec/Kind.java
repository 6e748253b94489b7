package dev.dockslip.api.codec;

/**
 * The grammar of packed state. A schema is a kind's ordinal, followed by what its comment lists;
 * the values follow the whole schema. Stored data depends on the ordinals. From {@link #STRING} on,
 * a value of one zero byte is null.
 */
enum Kind {
  BOOLEAN,
  INT,
  LONG,
  FLOAT,
  DOUBLE,
  /** Value: seconds as a long, and nanoseconds as an int. */
  INSTANT,
  /**
   * Schema: a count, and per property a {@link PackedNames name} and a schema. Value: those of the
   * properties.
   */
  OBJECT,
  STRING,
  /** Value: a string whose chars are the bytes. */
  BYTES,
  /** Value: a string that holds a {@code BigDecimal}. */
  DECIMAL,
  /** Value: a string whose chars are the bytes of a JSON document. */
  JSON,
  /** Schema: the content's. Value: the byte 1, and the content. */
  NULLABLE,
  /** Schema: that of a property which JSON omits when it is null. Value: the property's. */
  OMITTABLE,
  /** Schema: the elements'. Value: a length, flagged if the collection is sorted, and elements. */
  LIST,
  /** Schema: the values'. Value: as a list, with a string before each element. */
  MAP,
  /** Value: the byte 1, a schema of its own, and a value of that schema. */
  ANY,
  /**
   * Schema: a type property's name, or null. Value: a type id, an object's schema and its value.
   */
  SUBTYPE
}
