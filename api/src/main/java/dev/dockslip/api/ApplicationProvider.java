package dev.dockslip.api;

import java.util.Map;

/**
 * The entry point of an application jar. Name the implementing class in the jar's {@code
 * META-INF/services/dev.dockslip.api.ApplicationProvider}.
 */
@FunctionalInterface
public interface ApplicationProvider {
  /** Creates the application from the node's application {@code properties}, such as URLs. */
  Application createApplication(Map<String, String> properties);
}
