package dev.dockslip.engine.scheduler;

/** The classes among which a {@link WorkScheduler} divides a partition's time and log. */
public enum WorkClass {
  /** Work with a deadline: due timers, call timeouts, and the results of calls. */
  OBLIGATION,
  /** New input, the runs that it owes to the inboxes, and the results of detached runs. */
  ADMISSION,
  /** Inboxes, and the timers that are overdue from an outage. */
  BACKLOG,
  /** Paged work on stored data. */
  MAINTENANCE;

  /** Returns whether the class is limited by the node's {@link BackgroundBudget}. */
  boolean isBackground() {
    return this == BACKLOG || this == MAINTENANCE;
  }
}
