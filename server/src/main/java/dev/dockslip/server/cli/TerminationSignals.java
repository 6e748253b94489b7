package dev.dockslip.server.cli;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;

/**
 * Runs an action before the JVM begins its shutdown. A shutdown hook cannot do that: the JVM starts
 * all hooks at once, including those in which an application closes its resources.
 */
final class TerminationSignals {
  private static final List<String> SIGNAL_NAMES = List.of("TERM", "INT", "HUP");

  /** The JVM's exit status is this plus the signal's number. */
  private static final int SIGNAL_STATUS_OFFSET = 128;

  private TerminationSignals() {}

  /** Makes each terminating signal run {@code action}, and then exit as the JVM would. */
  static void runBeforeExit(Runnable action) {
    for (String name : SIGNAL_NAMES) {
      try {
        handleSignal(name, action);
      } catch (InvocationTargetException _) {
        // The system lacks this signal, or the JVM runs with -Xrs.
      } catch (ReflectiveOperationException exception) {
        throw new LinkageError("the module jdk.unsupported is missing", exception);
      }
    }
  }

  /**
   * Uses reflection, because the compiler's warning about {@code sun.misc} cannot be suppressed.
   */
  private static void handleSignal(String name, Runnable action)
      throws ReflectiveOperationException {
    Class<?> signalType = Class.forName("sun.misc.Signal");
    Class<?> handlerType = Class.forName("sun.misc.SignalHandler");
    Object signal = signalType.getConstructor(String.class).newInstance(name);
    int status = SIGNAL_STATUS_OFFSET + (int) signalType.getMethod("getNumber").invoke(signal);
    Runnable exit = () -> runAndExit(action, status);
    Object handler =
        Proxy.newProxyInstance(
            TerminationSignals.class.getClassLoader(),
            new Class<?>[] {handlerType},
            (_, method, arguments) -> {
              if (method.getDeclaringClass() == Object.class) {
                return method.invoke(exit, arguments);
              }
              exit.run();
              return null;
            });
    signalType.getMethod("handle", signalType, handlerType).invoke(null, signal, handler);
  }

  @SuppressWarnings("SystemExitOutsideMain")
  private static void runAndExit(Runnable action, int status) {
    try {
      action.run();
    } finally {
      System.exit(status);
    }
  }
}
