package dev.dockslip.verification.chaos.application;

import dev.dockslip.verification.chaos.application.Invocation.Trigger;
import java.util.List;

/**
 * The one emit of each invocation of a repaired key.
 *
 * @param inputId the event that caused it, directly or through a timer or an asynchronous call
 * @param contents what the handler found when it started
 * @param results of its synchronous calls, or of the asynchronous call that started it
 */
public record RepairReceipt(
    Trigger trigger, int inputId, long nowMs, KeyContents contents, List<String> results) {
  /** Returns the result of a refused call. That of any other call is its response. */
  public static String formatRefusal(int status, String body) {
    return "refused with " + status + ": " + body;
  }
}
