package dev.dockslip.server.logging;

import java.util.Arrays;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.bridge.SLF4JBridgeHandler;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMDCAdapter;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/**
 * Binds SLF4J to {@link JsonLogger} on standard error. It is not registered as a service, so an
 * application that embeds a node keeps its own logging.
 */
public final class JsonLogProvider implements SLF4JServiceProvider {
  private static final String LEVEL_PROPERTY = "dockslip.log.level";

  private final MDCAdapter diagnosticContext = new BasicMDCAdapter();
  private final IMarkerFactory markers = new BasicMarkerFactory();

  /** Selects this provider unless the user has chosen one. Must precede the first use of SLF4J. */
  public static void install() {

    System.getProperties().putIfAbsent("slf4j.provider", JsonLogProvider.class.getName());
    System.getProperties().putIfAbsent("slf4j.internal.verbosity", "WARN");
    SLF4JBridgeHandler.removeHandlersForRootLogger();
    SLF4JBridgeHandler.install();
  }

  @Override
  public ILoggerFactory getLoggerFactory() {
    return name -> new JsonLogger(name, findLevel(name), diagnosticContext, System.err);
  }

  @Override
  public IMarkerFactory getMarkerFactory() {
    return markers;
  }

  @Override
  public MDCAdapter getMDCAdapter() {
    return diagnosticContext;
  }

  @Override
  public String getRequestedApiVersion() {
    return "2.0";
  }

  @Override
  public void initialize() {}

  /** Returns the level that is set for the longest prefix of {@code loggerName}. */
  private static Level findLevel(String loggerName) {
    String property = LEVEL_PROPERTY;
    Level level = readLevel(property, Level.INFO);
    for (String part : loggerName.split("\\.", -1)) {
      property += "." + part;
      level = readLevel(property, level);
    }
    return level;
  }

  private static Level readLevel(String property, Level defaultLevel) {
    String text = System.getProperty(property, defaultLevel.name());
    return Arrays.stream(Level.values())
        .filter(level -> level.name().equalsIgnoreCase(text))
        .findAny()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "property %s is '%s'; expected error, warn, info, debug or trace"
                        .formatted(property, text)));
  }
}
