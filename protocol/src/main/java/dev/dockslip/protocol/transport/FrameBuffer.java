package dev.dockslip.protocol.transport;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Frames that wait to share one write, in order. */
public final class FrameBuffer {
  /** A larger write saves no packets. */
  public static final int FULL_BYTES = 64 << 10;

  private final List<byte[]> frames = new ArrayList<>();
  private final Consumer<byte[]> sender;
  private long byteCount;

  public FrameBuffer(Consumer<byte[]> sender) {
    this.sender = sender;
  }

  public void addFrame(byte[] frame) {
    frames.add(frame);
    byteCount += frame.length;
  }

  public int getFrameCount() {
    return frames.size();
  }

  public boolean isEmpty() {
    return frames.isEmpty();
  }

  public boolean isFull() {
    return byteCount >= FULL_BYTES;
  }

  public void flushFrames() {
    frames.forEach(sender);
    frames.clear();
    byteCount = 0;
  }
}
