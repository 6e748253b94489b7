package dev.dockslip.benchmarks;

import dev.dockslip.benchmarks.load.RateResult;
import dev.dockslip.examples.freight.mock.Behavior;
import dev.dockslip.examples.freight.mock.ServiceName;
import dev.dockslip.server.cluster.LocalClusterBuilder;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** The part of a {@link Bench} run that depends on its workload. */
interface WorkloadRun {
  Map<ServiceName, Behavior> getServiceBehaviors();

  /** Selects the workload's application for a local cluster. */
  void configureApplication(LocalClusterBuilder builder);

  /** Preloads, measures each rate and verifies. The results count only if there is no violation. */
  List<RateResult> measureAndVerify(MeasuredCluster cluster, RunDirectory directory)
      throws IOException, InterruptedException;
}
