package dev.dockslip.verification.simulation.kernel;

import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.engine.spi.ResponseReceiver;

/** Delivers the result of an attempt in the process that has sent it. */
record ProcessReceiver(SimulatedProcess process, ResponseReceiver receiver)
    implements ResponseReceiver {
  @Override
  public void accept(AttemptResult result) {
    process.execute(() -> receiver.accept(result));
  }

  @Override
  public void markQueued() {
    receiver.markQueued();
  }

  @Override
  public boolean tryStartSending() {
    return receiver.tryStartSending();
  }
}
