package dev.dockslip.engine.leader;

import dev.dockslip.engine.invocation.Trigger;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.protocol.message.InputResult;

/** Keeps the outcomes of inputs, so that their senders get them now or when they ask again. */
interface InputOutcomes {
  /** Reports that the input being admitted is durable but not processed. */
  void reportAccepted(KeyId keyId, Trigger.Event event);

  /** Reports the final outcome of an input that was accepted earlier or is being admitted. */
  void reportFinished(KeyId keyId, Trigger.Event event, InputResult result, boolean wasAccepted);
}
