package dev.dockslip.benchmarks.workload;

import dev.dockslip.api.Context;
import dev.dockslip.api.KeyedHandler;

/** Stores what each generator of a run announces to the others. The key names the occasion. */
public final class RendezvousHandler implements KeyedHandler<WorkloadApplication.Announcement> {
  @Override
  public void onEvent(Context context, WorkloadApplication.Announcement announcement) {
    context
        .state(WorkloadApplication.ANNOUNCEMENTS)
        .put(announcement.partName(), announcement.content());
  }
}
