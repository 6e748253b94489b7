package dev.dockslip.server.containment;

import org.jspecify.annotations.Nullable;

/** A thread that can be made to run an action at each poll of application code. */
public final class PreemptibleThread extends Thread {
  private volatile @Nullable Runnable pollAction;

  public PreemptibleThread(Runnable task, String name) {
    super(task, name);
    setDaemon(true);
  }

  /** Sets the action, or removes it if {@code action} is null. Thread-safe. */
  public void setPollAction(@Nullable Runnable action) {
    pollAction = action;
    if (action != null) {
      StopRequest.linkPolls();
    }
  }

  static void runPollAction() {
    if (Thread.currentThread() instanceof PreemptibleThread thread) {
      Runnable action = thread.pollAction;
      if (action != null) {
        action.run();
      }
    }
  }
}
