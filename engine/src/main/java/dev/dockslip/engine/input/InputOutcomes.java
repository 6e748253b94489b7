package dev.dockslip.engine.input;

import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.invocation.Trigger;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.protocol.message.InputResult;

/** Keeps the outcomes of inputs, so that their senders get them now or when they ask again. */
public interface InputOutcomes {
  /** Reports that the input being admitted is durable but not processed. */
  void reportAccepted(KeyId keyId, Trigger.Event event);

  /** Reports that a failed input waits again, because its dead letter is redriven. */
  void reportRedriven(KeyId keyId, Trigger.Event event, long invocationId);

  /**
   * Reports the outcome of {@code event}, the trigger of {@code invocation}. It was accepted
   * earlier, is being admitted, or is redriven. The outcome before a redrive may have expired.
   */
  void reportFinished(
      KeyId keyId,
      Trigger.Event event,
      Invocation invocation,
      InputResult result,
      boolean wasAccepted);
}
