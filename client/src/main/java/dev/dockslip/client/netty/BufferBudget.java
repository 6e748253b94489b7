package dev.dockslip.client.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the memory of incomplete requests and unsent responses, over all connections of a
 * listener. Used on their event loop only.
 *
 * <p>Once {@code maxBytes} are in use, the connections whose transfers have stalled are closed, and
 * large messages that can be refused are. Small ones have a further quarter, so that large ones
 * cannot keep them out. At twice {@code maxBytes}, connections are closed even before they count as
 * stalled. The first to go is always the one that has been without progress for the longest time.
 */
public final class BufferBudget {
  static final int MAX_SMALL_MESSAGE_BYTES = 64 << 10;

  /** A transfer makes progress each time it moves this much, or completes. */
  static final int PROGRESS_BYTES = 256 << 10;

  /** A transfer that makes no progress for this long has stalled. */
  public static final Duration STALL_TIMEOUT = Duration.ofSeconds(2);

  private static final Logger LOGGER = LoggerFactory.getLogger(BufferBudget.class);

  /** Holds a message of the largest size, and others beside it. */
  private static final long MIN_BUDGET_BYTES = 40 << 20;

  private final long maxBytes;
  private final LongSupplier nanoClock;

  /** The transfers that hold memory, ordered by the time of their last progress. */
  private final Set<Transfer> transfers = new LinkedHashSet<>();

  private long usedBytes;

  public BufferBudget(long maxBytes, LongSupplier nanoClock) {
    this.maxBytes = maxBytes;
    this.nanoClock = nanoClock;
  }

  /** Divides the heap's limit, which is also the JVM's default limit of direct memory. */
  public static BufferBudget ofHeapFraction(int divisor) {
    return new BufferBudget(
        Math.max(MIN_BUDGET_BYTES, Runtime.getRuntime().maxMemory() / divisor), System::nanoTime);
  }

  /**
   * Closes stalled connections until {@code addedBytes} fit, and returns whether they do.
   *
   * @param messageBytes the size of the message that {@code addedBytes} are part of
   */
  public boolean ensureCapacity(long addedBytes, long messageBytes) {
    evictTransfers(maxBytes - addedBytes, STALL_TIMEOUT.toNanos());
    long reserveBytes = messageBytes <= MAX_SMALL_MESSAGE_BYTES ? maxBytes / 4 : 0;
    return usedBytes + addedBytes <= maxBytes + reserveBytes;
  }

  /** Returns whether any memory waits for a client, and so is freed if that client stalls. */
  public boolean hasTransfers() {
    return !transfers.isEmpty();
  }

  /** Counts memory that waits for the node, so that closing a connection would not free it. */
  public void addBytes(long byteCount) {
    usedBytes += byteCount;
  }

  public void releaseBytes(long byteCount) {
    usedBytes -= byteCount;
  }

  /** Returns the account of one direction of {@code channel}, which is emptied when that closes. */
  public Transfer openTransfer(Channel channel) {
    Transfer transfer = new Transfer(channel);
    var unused = channel.closeFuture().addListener(result -> transfer.close());
    return transfer;
  }

  private void evictTransfers(long targetBytes, long minStallNanos) {
    while (usedBytes > targetBytes && !transfers.isEmpty()) {
      Transfer oldest = transfers.iterator().next();
      long stallNanos = nanoClock.getAsLong() - oldest.progressTimeNanos;
      if (stallNanos < minStallNanos) {
        return;
      }
      LOGGER.warn(
          "Closing the connection from {}, which holds {} bytes and has made no progress for {} ms, because all clients hold {} bytes of a budget of {}",
          oldest.channel.remoteAddress(),
          oldest.bufferedBytes,
          Duration.ofNanos(stallNanos).toMillis(),
          usedBytes,
          maxBytes);
      oldest.abortConnection();
    }
  }

  /** Memory that waits for a client to send the rest of a request, or to read responses. */
  public final class Transfer {
    private final Channel channel;
    private long bufferedBytes;
    private long bytesSinceProgress;
    private long progressTimeNanos;
    private boolean isClosed;

    private Transfer(Channel channel) {
      this.channel = channel;
    }

    long getBufferedBytes() {
      return bufferedBytes;
    }

    /** Like {@link #setBufferedBytes}, with a difference that may be negative. */
    void addBufferedBytes(long difference) {
      setBufferedBytes(bufferedBytes + difference);
    }

    /** May close connections, including this one. */
    public void setBufferedBytes(long byteCount) {
      if (isClosed || byteCount == bufferedBytes) {
        return;
      }
      long previousBytes = bufferedBytes;
      bufferedBytes = byteCount;
      usedBytes += byteCount - previousBytes;
      if (byteCount == 0) {
        transfers.remove(this);
      } else if (previousBytes == 0) {
        recordProgress();
      }
      if (byteCount > previousBytes) {
        evictTransfers(2 * maxBytes, 0);
      }
    }

    /** Counts bytes that have crossed the socket. */
    public void addTransferredBytes(long byteCount) {
      bytesSinceProgress += byteCount;
      if (bytesSinceProgress >= PROGRESS_BYTES) {
        recordProgress();
      }
    }

    private void recordProgress() {
      bytesSinceProgress = 0;
      if (bufferedBytes > 0) {
        progressTimeNanos = nanoClock.getAsLong();
        transfers.remove(this);
        transfers.add(this);
      }
    }

    /** Bypasses TLS, whose orderly close would keep the buffers while it waits for the client. */
    private void abortConnection() {
      close();
      if (channel.isOpen()) {
        channel.config().setOption(ChannelOption.SO_LINGER, 0);
        var unused = channel.pipeline().firstContext().close();
      }
    }

    private void close() {
      setBufferedBytes(0);
      isClosed = true;
    }
  }
}
