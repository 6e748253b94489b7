package dev.dockslip.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.DockslipException;
import dev.dockslip.client.Outcome;
import dev.dockslip.server.http.Problem;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ApiContextTest {
  private final CompletableFuture<Void> refusal =
      CompletableFuture.failedFuture(
          new DockslipException(DockslipException.Reason.CONFLICT, "refused"));

  @Test
  void commandIsNotAppliedOnlyIfEveryPartIsRefused() {
    assertThat(getOutcome(List.of(refusal, refusal))).isEqualTo(Outcome.Status.NOT_APPLIED);
    assertThat(getOutcome(List.of(refusal, CompletableFuture.completedFuture(null))))
        .isEqualTo(Outcome.Status.UNKNOWN);
  }

  @Test
  void abortedResponseCancelsItsCommand() {
    CompletableFuture<Void> command = new CompletableFuture<>();

    ApiContext.confirmCommand(command).completeExceptionally(new IllegalStateException("closed"));

    assertThat(command).isCancelled();
  }

  private static Outcome.Status getOutcome(List<CompletableFuture<Void>> parts) {
    return Problem.fromFailure(ApiContext.joinCommands(parts).exceptionNow()).getOutcome();
  }
}
