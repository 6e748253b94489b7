package dev.dockslip.verification.simulation.disk;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** The contents of one inode: what reads return, and what a power loss would leave. */
final class SimulatedFile {
  /** The unit in which an unsynced write persists: a quarter of a block. */
  private static final int SECTOR_BYTES = SimulatedDisk.BLOCK_BYTES / 4;

  private record Write(int offset, byte[] bytes) {}

  final long inode;
  long changeTime;
  private byte[] visibleBytes;
  private byte[] durableBytes;
  private final List<Write> unsyncedWrites = new ArrayList<>();

  SimulatedFile(long inode, long changeTime, byte[] bytes) {
    this.inode = inode;
    this.changeTime = changeTime;
    visibleBytes = bytes.clone();
    durableBytes = bytes.clone();
  }

  /** Returns the array behind reads, which the caller must not modify. */
  byte[] getBytes() {
    return visibleBytes;
  }

  void write(int offset, byte[] bytes) {
    visibleBytes = copyInto(visibleBytes, offset, bytes);
    unsyncedWrites.add(new Write(offset, bytes));
  }

  void sync() {
    for (Write write : unsyncedWrites) {
      durableBytes = copyInto(durableBytes, write.offset(), write.bytes());
    }
    unsyncedWrites.clear();
  }

  /** Loses, tears or keeps each unsynced write, independently of the others. */
  void resolveUnsyncedWrites(RandomGenerator random) {
    for (Write write : unsyncedWrites) {
      switch (random.nextInt(4)) {
        case 0 -> {}
        case 1 -> durableBytes = copyInto(durableBytes, write.offset(), write.bytes());
        default -> tearWrite(write, random);
      }
    }
    unsyncedWrites.clear();
    visibleBytes = durableBytes.clone();
  }

  /** Persists a random subset of the sectors, a few of them as garbage. */
  private void tearWrite(Write write, RandomGenerator random) {
    double persistProbability = random.nextDouble();
    for (int start = 0; start < write.bytes().length; start += SECTOR_BYTES) {
      if (random.nextDouble() < persistProbability) {
        byte[] sector = Arrays.copyOfRange(write.bytes(), start, start + SECTOR_BYTES);
        if (random.nextInt(16) == 0) {
          random.nextBytes(sector);
        }
        durableBytes = copyInto(durableBytes, write.offset() + start, sector);
      }
    }
  }

  void flipBit(int offset, int bit) {
    visibleBytes[offset] ^= (byte) (1 << bit);
    if (offset < durableBytes.length) {
      durableBytes[offset] ^= (byte) (1 << bit);
    }
  }

  private static byte[] copyInto(byte[] target, int offset, byte[] source) {
    int endOffset = offset + source.length;
    byte[] result = endOffset > target.length ? Arrays.copyOf(target, endOffset) : target;
    System.arraycopy(source, 0, result, offset, source.length);
    return result;
  }
}
