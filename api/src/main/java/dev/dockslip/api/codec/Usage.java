package dev.dockslip.api.codec;

/** Who reads a codec's bytes, which decides what they must preserve. */
enum Usage {
  /** The handler that wrote them. It goes on changing the value, so order and sharing matter. */
  STATE,

  /** A handler. Equal values have equal bytes, so that a replay repeats a request. */
  MESSAGE,

  /** A client in any language. Like a message, but an untyped field holds JSON, not Java types. */
  OUTPUT
}
