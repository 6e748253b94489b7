package dev.dockslip.verification.chaos.fault;

/** Holds the traffic in one direction of a link while it is closed. Thread-safe. */
public final class Gate {
  private boolean isOpen = true;

  synchronized void setOpen(boolean open) {
    isOpen = open;
    notifyAll();
  }

  synchronized void awaitOpen() throws InterruptedException {
    while (!isOpen) {
      wait();
    }
  }
}
