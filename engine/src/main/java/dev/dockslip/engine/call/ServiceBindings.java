package dev.dockslip.engine.call;

import dev.dockslip.api.Application;
import dev.dockslip.api.Application.ServiceBinding;
import dev.dockslip.api.ServicePolicy;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The services of all application versions that a node has. Versions may bind a name differently.
 */
public record ServiceBindings(Application application) {
  public List<ServiceBinding> listAll() {
    return Stream.concat(Stream.of(application), application.otherVersions().values().stream())
        .flatMap(version -> version.services().values().stream())
        .toList();
  }

  /** Returns the binding of the version that made a call or, if the node lacks it, the current. */
  public @Nullable ServiceBinding selectBinding(String service, CallOrigin origin) {
    if (origin.isReleased() && application.services().containsKey(service)) {
      return application.services().get(service);
    }
    ServiceBinding binding =
        application
            .otherVersions()
            .getOrDefault(origin.version(), application)
            .services()
            .get(service);
    return binding != null ? binding : application.services().get(service);
  }

  /** Returns the longest timeout that another node's attempt of a call can have. */
  public Duration getMaxTimeout(String service, CallOrigin origin) {
    return getMaxDuration(service, origin.timeout(), ServicePolicy::timeout);
  }

  /** Like {@link #getMaxTimeout}, for {@link ServicePolicy#maxProcessingTime}. */
  public Duration getMaxProcessingTime(String service, CallOrigin origin) {
    return getMaxDuration(service, origin.maxProcessingTime(), ServicePolicy::maxProcessingTime);
  }

  /** A sender that lacks the call's version uses its own, so every version counts. */
  private Duration getMaxDuration(
      String service, Duration originDuration, Function<ServicePolicy, Duration> getter) {
    Duration configuredDuration =
        listAll().stream()
            .filter(binding -> binding.name().equals(service))
            .map(binding -> getter.apply(binding.policy()))
            .max(Comparator.naturalOrder())
            .orElse(getter.apply(ServicePolicy.DEFAULT));
    return configuredDuration.compareTo(originDuration) > 0 ? configuredDuration : originDuration;
  }
}
