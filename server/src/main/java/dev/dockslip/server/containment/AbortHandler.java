package dev.dockslip.server.containment;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * Gives {@code abort()} in native code a {@link CrashReport}. HotSpot does not handle SIGABRT, so a
 * failed assertion would otherwise end the process before its input could be quarantined.
 */
public final class AbortHandler {
  private static final int SIGABRT = 6;

  /** No Java code may run in a signal handler. A jump here raises SIGSEGV on the same thread. */
  private static final MemorySegment UNMAPPED_ADDRESS = MemorySegment.ofAddress(0xAB0);

  private AbortHandler() {}

  /**
   * Installs the handler for the whole process, if its C library is glibc. The handler applies
   * once, so the JVM's own {@code abort()} after the report ends the process.
   */
  public static void installHandler() {
    Linker.nativeLinker().defaultLookup().find("sysv_signal").ifPresent(AbortHandler::callSignal);
  }

  @SuppressWarnings("restricted")
  private static void callSignal(MemorySegment function) {
    var type =
        FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_INT, ValueLayout.ADDRESS);
    try {
      var _ =
          (MemorySegment)
              Linker.nativeLinker()
                  .downcallHandle(function, type)
                  .invokeExact(SIGABRT, UNMAPPED_ADDRESS);
    } catch (Throwable failure) {
      throw new LinkageError("cannot call sysv_signal", failure);
    }
  }
}
