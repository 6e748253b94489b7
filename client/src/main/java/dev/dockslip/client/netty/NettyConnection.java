package dev.dockslip.client.netty;

import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.ConnectionListener;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.ssl.NotSslRecordException;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frames on a TCP stream, each preceded by its length in four big-endian bytes.
 *
 * <p>The first queued frame appends a flush to the loop's task queue, so all frames of the current
 * pass share one buffer and one system call, and none waits for a timer.
 *
 * <p>With TLS, a side that connects without a node's certificate must start with a short frame,
 * soon. That bounds what it can make this side hold before the listener has authenticated it.
 */
final class NettyConnection implements Connection {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyConnection.class);
  private static final int LENGTH_BYTES = Integer.BYTES;
  private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(4 << 20, 8 << 20);
  private static final int MIN_READ_BYTES = 4 << 10;
  private static final int MAX_READ_BYTES = 512 << 10;

  /** Queued frames are copied into buffers of about this size, which the allocator pools. */
  private static final int MAX_WRITE_BUFFER_BYTES = 512 << 10;

  private static final int MAX_UNAUTHENTICATED_FRAME_BYTES = 512;
  private static final int FIRST_FRAME_TIMEOUT_SECONDS = 10;
  private static final long PARTIAL_FRAME_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final NettyEventLoop eventLoop;
  private final ConnectionListener listener;
  private final String remoteAddress;
  private final ArrayDeque<byte[]> queuedFrames = new ArrayDeque<>();
  private @Nullable Channel channel;
  private @Nullable ClientBuffers clientBuffers;
  private long queuedBytes;
  private boolean closed;

  /** Set until the first frame of a TLS connection has arrived. */
  private @Nullable TlsSession startingSession;

  /** Set until the first frame has arrived. */
  private @Nullable Runnable noResponseHandler;

  private int certifiedNodeId = UNCERTIFIED;
  private @Nullable String tlsFailure;

  NettyConnection(NettyEventLoop eventLoop, ConnectionListener listener, String remoteAddress) {
    this.eventLoop = eventLoop;
    this.listener = listener;
    this.remoteAddress = remoteAddress;
  }

  @Override
  public void send(byte[] frame) {
    if (closed) {
      return;
    }
    if (frame.length > MAX_FRAME_BYTES) {
      closeAfterFailure(
          new IllegalArgumentException(
              "frame has " + frame.length + " bytes; the limit is " + MAX_FRAME_BYTES));
      return;
    }
    if (queuedFrames.isEmpty()) {
      eventLoop.execute(this::flushFrames);
    }
    queuedFrames.add(frame);
    queuedBytes += LENGTH_BYTES + frame.length;
    if (clientBuffers != null && queuedBytes >= MAX_WRITE_BUFFER_BYTES) {
      // The budget counts only what has been written.
      flushFrames();
    }
  }

  @Override
  public boolean isWritable() {
    return !closed && queuedBytes < WATER_MARK.high() && (channel == null || channel.isWritable());
  }

  @Override
  public boolean ensureCapacity(int frameBytes) {
    return clientBuffers == null ? isWritable() : clientBuffers.ensureCapacity(frameBytes);
  }

  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    flushFrames();
    queuedFrames.clear();
    if (channel != null) {
      var unused = channel.close();
    }
    if (noResponseHandler != null) {
      noResponseHandler.run();
    }
    eventLoop.execute(() -> listener.onClose(this));
  }

  @Override
  public int getCertifiedNodeId() {
    return certifiedNodeId;
  }

  @Override
  public @Nullable String getTlsFailure() {
    return tlsFailure;
  }

  @Override
  public String toString() {
    return "connection with " + remoteAddress;
  }

  /** Sets what runs if the connection closes before it has received a frame. */
  void setNoResponseHandler(Runnable handler) {
    noResponseHandler = handler;
  }

  void attachChannel(Channel newChannel) {
    channel = newChannel;
    newChannel
        .config()
        .setWriteBufferWaterMark(WATER_MARK)
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES));
    newChannel.pipeline().addLast(new FrameDecoder(), new InboundHandler());
    startingSession = TlsSession.findSession(newChannel);
    if (startingSession != null && startingSession.isAccepted()) {
      Future<?> timeout =
          newChannel
              .eventLoop()
              .schedule(this::closeIfSilent, FIRST_FRAME_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      var unused = newChannel.closeFuture().addListener(result -> timeout.cancel(false));
    }
    if (closed) {
      var unused = newChannel.close();
    }
    flushFrames();
  }

  /** Like {@link #attachChannel}, and charges the channel's buffers to {@code budget}. */
  void attachClientChannel(Channel newChannel, BufferBudget budget) {
    clientBuffers = new ClientBuffers(newChannel, budget);
    newChannel.pipeline().addLast(clientBuffers);
    attachChannel(newChannel);
  }

  void closeAfterFailure(Throwable cause) {
    if (cause instanceof SSLException) {
      tlsFailure = describeTlsFailure(cause);
      LOGGER.info("Closing the {} after a TLS failure: {}", this, tlsFailure);
    } else if (cause instanceof IOException) {
      LOGGER.debug("Closing the {}: {}", this, cause.toString());
    } else if (!closed) {
      LOGGER.warn("Closing the {}: {}", this, cause.toString());
    }
    close();
  }

  private static String describeTlsFailure(Throwable failure) {
    if (failure instanceof NotSslRecordException) {
      // Its message can hold the bytes received.
      return "the other side does not use TLS";
    }
    return String.valueOf(Objects.requireNonNullElse(failure.getCause(), failure).getMessage());
  }

  private void closeIfSilent() {
    if (startingSession != null) {
      close();
    }
  }

  private void flushFrames() {
    if (channel == null || !channel.isActive() || queuedFrames.isEmpty()) {
      return;
    }
    while (!queuedFrames.isEmpty()) {
      int capacity =
          Math.max((int) Math.min(queuedBytes, MAX_WRITE_BUFFER_BYTES), getNextFrameBytes());
      ByteBuf buffer = channel.alloc().ioBuffer(capacity);
      while (!queuedFrames.isEmpty() && getNextFrameBytes() <= buffer.writableBytes()) {
        byte[] frame = queuedFrames.remove();
        buffer.writeInt(frame.length).writeBytes(frame);
      }
      queuedBytes -= buffer.readableBytes();
      var unused = channel.write(buffer, channel.voidPromise());
    }
    channel.flush();
  }

  private int getNextFrameBytes() {
    return LENGTH_BYTES + queuedFrames.element().length;
  }

  private final class FrameDecoder extends ByteToMessageDecoder {
    private boolean hasPartialFrame;

    /** When the incomplete frame began to arrive, or was last reported. */
    private long reportTimeNanos;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
      int receivedBytes = ((ByteBuf) message).readableBytes();
      super.channelRead(context, message);
      if (clientBuffers != null) {
        clientBuffers.recordInput(receivedBytes, internalBuffer().capacity());
      }
      reportPartialFrame();
    }

    private void reportPartialFrame() {
      if (closed || actualReadableBytes() == 0) {
        return;
      }
      long nowNanos = System.nanoTime();
      if (!hasPartialFrame) {
        hasPartialFrame = true;
        reportTimeNanos = nowNanos;
      } else if (nowNanos - reportTimeNanos >= PARTIAL_FRAME_INTERVAL_NANOS) {
        reportTimeNanos = nowNanos;
        eventLoop.runTask(() -> listener.onPartialFrame(NettyConnection.this));
      }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> frames) {
      if (input.readableBytes() < LENGTH_BYTES) {
        return;
      }
      long frameBytes = input.getUnsignedInt(input.readerIndex());
      if (!closed && startingSession != null) {
        checkFirstFrame(startingSession, frameBytes);
      }
      if (frameBytes > MAX_FRAME_BYTES) {
        closeAfterFailure(
            new TooLongFrameException(
                "frame has " + frameBytes + " bytes; the limit is " + MAX_FRAME_BYTES));
      }
      if (closed) {
        input.skipBytes(input.readableBytes());
      } else if (input.readableBytes() >= LENGTH_BYTES + frameBytes) {
        // A retained slice per frame would cost more than a small frame's copy.
        frames.add(
            ByteBufUtil.getBytes(input, input.readerIndex() + LENGTH_BYTES, (int) frameBytes));
        input.skipBytes(LENGTH_BYTES + (int) frameBytes);
        startingSession = null;
        hasPartialFrame = false;
      }
    }

    private void checkFirstFrame(TlsSession session, long frameBytes) {
      try {
        certifiedNodeId = session.readNodeId();
      } catch (IllegalArgumentException refusal) {
        closeAfterFailure(new SSLPeerUnverifiedException(refusal.getMessage()));
        return;
      }
      if (session.isAccepted()
          && certifiedNodeId == UNCERTIFIED
          && frameBytes > MAX_UNAUTHENTICATED_FRAME_BYTES) {
        closeAfterFailure(
            new ProtocolException(
                "the first frame has %d bytes; the limit before authentication is %d"
                    .formatted(frameBytes, MAX_UNAUTHENTICATED_FRAME_BYTES)));
      }
    }
  }

  private final class InboundHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object frame) {
      if (!closed) {
        noResponseHandler = null;
        eventLoop.runTask(() -> listener.onFrame(NettyConnection.this, (byte[]) frame));
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      closeAfterFailure(cause.getCause() instanceof SSLException tlsCause ? tlsCause : cause);
    }
  }
}
