package dev.dockslip.storage.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The point rows that changed in one epoch. A checkpoint's thread reads them in the slabs of their
 * {@link PointRowTable}, which changes only copies of them until they are released.
 */
final class FrozenPointRows {
  /** The rows that {@link #visitBatches} passes together. */
  private static final int BATCH_SIZE = 32;

  /** The start of a slab. Its rows of {@link #epoch} are frozen. */
  private record Extent(RowSlab slab, int endOffset) {}

  private final int epoch;
  private final KeyHasher hasher;
  private final List<Part> priorityParts = new ArrayList<>();
  private final List<Part> otherParts = new ArrayList<>();

  FrozenPointRows(int epoch, KeyHasher hasher) {
    this.epoch = epoch;
    this.hasher = hasher;
  }

  /** Adds the rows that {@code slab} has now. Called before another thread reads any. */
  Part addSlab(RowSlab slab, boolean hasPriority) {
    Part part = new Part(new Extent(slab, slab.getEndOffset()));
    getParts(hasPriority).add(part);
    return part;
  }

  /** Passes each row once, in small batches, so that the cache misses of look-ups can overlap. */
  void visitBatches(Consumer<List<PointRow>> visitor) {
    visitBatches(/* hasPriority= */ true, visitor);
    visitBatches(/* hasPriority= */ false, visitor);
  }

  /** Passes only the priority rows, or only the others. */
  void visitBatches(boolean hasPriority, Consumer<List<PointRow>> visitor) {
    List<PointRow> batch = new ArrayList<>(BATCH_SIZE);
    for (Part part : getParts(hasPriority)) {
      Extent extent = part.extent;
      RowSlab slab = extent.slab;
      for (int row = 0; row < extent.endOffset; row += slab.getRowBytes(row)) {
        if (slab.getEpoch(row) == epoch) {
          batch.add(slab.getRow(row, slab.hashKey(row, hasher)));
          if (batch.size() == BATCH_SIZE) {
            visitor.accept(batch);
            batch.clear();
          }
        }
      }
    }
    visitor.accept(batch);
  }

  private List<Part> getParts(boolean hasPriority) {
    return hasPriority ? priorityParts : otherParts;
  }

  /** The frozen rows of one slab. */
  final class Part {
    private volatile Extent extent;

    private Part(Extent extent) {
      this.extent = extent;
    }

    /**
     * Copies the rows, which take at most {@code maxBytes}, so that their slab can be freed. Its
     * array must not be reused, because a checkpoint may be reading it.
     */
    void detachFromSlab(int maxBytes) {
      RowSlab slab = extent.slab;
      RowSlab copy = new RowSlab(new byte[maxBytes]);
      for (int row = 0; row < extent.endOffset; row += slab.getRowBytes(row)) {
        if (slab.getEpoch(row) == epoch) {
          copy.appendCopy(slab, row, slab.getRowBytes(row));
        }
      }
      extent = new Extent(copy, copy.getEndOffset());
    }
  }
}
