package dev.dockslip.server.scheduling;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.spi.HandlerRun;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Predicts slow runs from a score per key and per key type. A slow run raises a score, each fast
 * run that it sent to isolation lowers it by one, and runs are isolated while it is above its
 * threshold. A wrong prediction therefore ends after a bounded number of runs. Thread-safe.
 */
final class SlowRunPredictor {
  private static final int MAX_KEY_COUNT = 10_000;

  private static final Weights KEY_WEIGHTS = new Weights(8, 1);
  private static final Weights KEY_TYPE_WEIGHTS = new Weights(128, 4);

  /**
   * @param slowRunCost how many fast runs in isolation offset one slow run
   * @param toleratedRunCount the slow runs that cause no isolation yet
   */
  private record Weights(int slowRunCost, int toleratedRunCount) {}

  private record Key(String keyType, String key) {
    Key(HandlerRun run) {
      this(run.getKeyType(), run.getKey());
    }
  }

  private final Map<String, Score> keyTypeScores = new ConcurrentHashMap<>();
  private final Map<Key, Score> keyScores = new ConcurrentHashMap<>();
  private final Queue<Key> keysByAge = new ArrayDeque<>();

  /** The scores above their threshold. While it is 0, a prediction needs no look-up. */
  private final AtomicInteger isolatingScoreCount = new AtomicInteger();

  /** Returns why {@code run} is expected to be slow, or null if it is not. */
  @Nullable SlowRunCause predictCause(HandlerRun run) {
    if (isolatingScoreCount.get() == 0) {
      return null;
    }
    Score score = findIsolatingScore(run);
    return score == null ? null : score.isolationCause;
  }

  synchronized void recordSlowRun(HandlerRun run, SlowRunCause cause) {
    Key key = new Key(run);
    Score keyScore = keyScores.get(key);
    // One slow key says nothing about its type once the key itself is isolated.
    if (keyScore == null || keyScore.isolationCause == null) {
      keyTypeScores.computeIfAbsent(key.keyType(), _ -> new Score(KEY_TYPE_WEIGHTS)).raise(cause);
    }
    (keyScore == null ? addKey(key) : keyScore).raise(cause);
  }

  synchronized void recordFastIsolatedRun(HandlerRun run) {
    Score score = findIsolatingScore(run);
    if (score != null) {
      score.lower();
    }
  }

  private @Nullable Score findIsolatingScore(HandlerRun run) {
    Score score = keyScores.get(new Key(run));
    if (score == null || score.isolationCause == null) {
      score = keyTypeScores.get(run.getKeyType());
    }
    return score == null || score.isolationCause == null ? null : score;
  }

  private Score addKey(Key key) {
    if (keysByAge.size() == MAX_KEY_COUNT) {
      requireNonNull(keyScores.remove(keysByAge.remove())).setIsolationCause(null);
    }
    Score score = new Score(KEY_WEIGHTS);
    keysByAge.add(key);
    keyScores.put(key, score);
    return score;
  }

  /** Changed only under the predictor's lock. */
  private final class Score {
    private final int slowRunCost;
    private final int threshold;
    private int value;
    private volatile @Nullable SlowRunCause isolationCause;

    Score(Weights weights) {
      slowRunCost = weights.slowRunCost();
      threshold = weights.slowRunCost() * weights.toleratedRunCount();
    }

    void raise(SlowRunCause cause) {
      value = Math.min(value + slowRunCost, 2 * threshold);
      if (value > threshold) {
        setIsolationCause(cause);
      }
    }

    void lower() {
      if (--value <= threshold) {
        value = 0;
        setIsolationCause(null);
      }
    }

    void setIsolationCause(@Nullable SlowRunCause cause) {
      if ((cause == null) != (isolationCause == null)) {
        isolatingScoreCount.addAndGet(cause == null ? -1 : 1);
      }
      isolationCause = cause;
    }
  }
}
