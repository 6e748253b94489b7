package dev.dockslip.protocol;

import java.util.AbstractList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/** The immutable partitions of a {@link Placement}, which can also be looked up by id. */
final class PartitionList extends AbstractList<Placement.Partition> implements RandomAccess {
  private final List<Placement.Partition> partitions;
  private final Map<Integer, Placement.Partition> partitionsById = new HashMap<>();

  PartitionList(List<Placement.Partition> partitions) {
    this.partitions = List.copyOf(partitions);
    for (Placement.Partition partition : partitions) {
      int id = partition.id();
      if (id < 0 || id >= Placement.CONTROL_GROUP_ID) {
        throw new IllegalArgumentException(
            "partition id %d is not from 0 to %d".formatted(id, Placement.CONTROL_GROUP_ID - 1));
      }
      if (partitionsById.put(id, partition) != null) {
        throw new IllegalArgumentException("two partitions have id " + id);
      }
    }
  }

  Placement.@Nullable Partition findById(int id) {
    return partitionsById.get(id);
  }

  @Override
  public Placement.Partition get(int index) {
    return partitions.get(index);
  }

  @Override
  public int size() {
    return partitions.size();
  }
}
