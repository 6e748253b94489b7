package dev.dockslip.server.containment;

import java.lang.constant.ConstantDescs;
import java.util.stream.Stream;

/** A class whose initializer has thrown is unusable until the JVM restarts. */
public final class ClassInitializers {
  private ClassInitializers() {}

  /** Returns whether an interrupt of {@code thread} could make a class initializer throw. */
  public static boolean isInitializingClass(Thread thread) {
    return Stream.of(thread.getStackTrace())
        .anyMatch(frame -> frame.getMethodName().equals(ConstantDescs.CLASS_INIT_NAME));
  }
}
