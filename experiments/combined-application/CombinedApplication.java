import dev.dockslip.api.Application;
import dev.dockslip.api.ApplicationProvider;
import dev.dockslip.benchmarks.workload.WorkloadApplication;
import dev.dockslip.verification.chaos.application.ChaosApplication;
import java.util.Map;
import java.util.TreeMap;

/**
 * Lets {@code bin/bench} and {@code bin/chaos external} load one cluster at the same time. Compile it
 * against both modules. The property {@code checker.url} names the mock services of the latter.
 */
public final class CombinedApplication implements ApplicationProvider {
  @Override
  public Application createApplication(Map<String, String> properties) {
    Application workload = new WorkloadApplication().createApplication(properties);
    Application chaos =
        new ChaosApplication()
            .createApplication(
                Map.of(ChaosApplication.SERVICES_URL_PROPERTY, properties.get("checker.url")));
    return new Application(
        mergeMaps(workload.keyTypes(), chaos.keyTypes()),
        mergeMaps(workload.outputs(), chaos.outputs()),
        mergeMaps(workload.services(), chaos.services()));
  }

  private static <V> Map<String, V> mergeMaps(Map<String, V> first, Map<String, V> second) {
    Map<String, V> merged = new TreeMap<>(first);
    merged.putAll(second);
    return merged;
  }
}
