package dev.dockslip.server.security;

import dev.dockslip.server.config.ConfigurationException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A value from files that an operator may replace. A result counts once two consecutive reads have
 * had it, because one read can see a truncated file, or a new key beside the old certificate.
 */
final class ReloadableValue<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReloadableValue.class);

  private record ReadResult<T>(@Nullable T value, @Nullable String failure) {}

  private final String description;
  private final Supplier<T> reader;
  private final Consumer<T> changeListener;
  private ReadResult<T> previousResult;
  private ReadResult<T> appliedResult;
  private volatile T value;
  private volatile @Nullable String failure;

  /**
   * Starts with {@code initialValue}.
   *
   * @param changeListener receives each later value first, and may refuse it by throwing
   */
  ReloadableValue(
      String description, T initialValue, Supplier<T> reader, Consumer<T> changeListener) {
    this.description = description;
    this.reader = reader;
    this.changeListener = changeListener;
    value = initialValue;
    previousResult = new ReadResult<>(initialValue, null);
    appliedResult = previousResult;
  }

  T getValue() {
    return value;
  }

  /** Returns why the files have not replaced the value, or null. */
  @Nullable String getFailure() {
    return failure;
  }

  /** Reads the files. Only one thread may call this. */
  void pollFiles() {
    ReadResult<T> result = tryRead(reader);
    if (result.equals(previousResult) && !result.equals(appliedResult)) {
      appliedResult = result;
      T candidate = result.value();
      failure =
          candidate == null ? result.failure() : tryRead(() -> applyValue(candidate)).failure();
      if (failure == null) {
        LOGGER.info("Reloaded the {}", description);
      } else {
        LOGGER.warn("Keeping the previous {}: {}", description, failure);
      }
    }
    previousResult = result;
  }

  private T applyValue(T candidate) {
    changeListener.accept(candidate);
    value = candidate;
    return candidate;
  }

  private ReadResult<T> tryRead(Supplier<T> supplier) {
    try {
      return new ReadResult<>(supplier.get(), null);
    } catch (ConfigurationException exception) {
      return new ReadResult<>(null, exception.getMessage());
    } catch (RuntimeException exception) {
      return new ReadResult<>(null, exception.toString());
    }
  }
}
