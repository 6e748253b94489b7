package dev.dockslip.server;

/** One action of {@link ScriptedApplication}'s handler. An event is a list of them. */
public record Step(Action action, String name, String value) {
  /** The actions. Those that read something add it to the reply and the key's history. */
  public enum Action {
    RECORD,
    LOG,
    INCREMENT,
    SET_CARRIER,
    PUT_ENTRY,
    REMOVE_ENTRY,
    CLEAR_ENTRIES,
    LIST_ENTRIES,
    PAD_REPLY,
    SET_TIMER,
    CANCEL_TIMER,
    EMIT,
    PREVIEW,
    CALL,
    CALL_WITH_STABLE_VALUES,
    CALL_WITH_SHORT_WINDOW,
    CALL_AT_MOST_ONCE,
    CALL_FUNCTION,
    CALL_ASYNC,
    SEND,
    DELETE_KEY,
    FAIL_UNTIL_FILE_EXISTS,
    FAIL_TERMINALLY_UNTIL_FILE_EXISTS,
    BLOCK_UNTIL_FILE_EXISTS,
    SPIN_UNTIL_FILE_EXISTS;

    public Step with(String name, String value) {
      return new Step(this, name, value);
    }

    public Step with(String value) {
      return with("", value);
    }

    public Step toStep() {
      return with("");
    }
  }
}
