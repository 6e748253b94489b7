package dev.dockslip.api.codec;

/** Which release has stored the JSON that lacks a marker. The ordinal is stored. */
public enum ValueOrigin {
  /** Data format 2 or later, which reads and writes fields. */
  CURRENT,

  /** Data format 1, which called getters and setters. */
  FORMAT_1,

  /** Either of them. */
  UNKNOWN
}
