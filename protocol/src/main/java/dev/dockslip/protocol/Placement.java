package dev.dockslip.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of a cluster, and the hash range and replicas of each partition.
 *
 * @param clusterId a random identity, chosen when the cluster is created
 * @param partitions ordered by {@code firstHash}, starting at 0
 */
public record Placement(UUID clusterId, List<Member> members, List<Partition> partitions) {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  /** One node. Ids start at 1, and addresses have the form {@code host:port}. */
  public record Member(int id, String peerAddress, String clientAddress) {}

  /**
   * The keys whose hash is at least {@code firstHash} and below that of the next partition.
   *
   * @param replicas node ids, with the preferred leader first
   */
  public record Partition(int id, long firstHash, List<Integer> replicas) {}

  /** Creates equal hash ranges with ids from 0, replicated on consecutive members. */
  public static Placement createUniform(
      UUID clusterId, List<Member> members, int partitionCount, int replicaCount) {
    if (partitionCount < 1 || replicaCount < 1 || replicaCount > members.size()) {
      throw new IllegalArgumentException(
          "cannot place %d partitions with %d replicas on %d nodes"
              .formatted(partitionCount, replicaCount, members.size()));
    }
    List<Partition> partitions = new ArrayList<>();
    for (int id = 0; id < partitionCount; id++) {
      List<Integer> replicas = new ArrayList<>();
      for (int rank = 0; rank < replicaCount; rank++) {
        replicas.add(members.get((id + rank) % members.size()).id());
      }
      partitions.add(
          new Partition(id, Long.MAX_VALUE / partitionCount * id, List.copyOf(replicas)));
    }
    return new Placement(clusterId, List.copyOf(members), List.copyOf(partitions));
  }

  /**
   * Returns the partition of {@code key}, whatever its key type. The hash is XXH3-64 of the key's
   * UTF-8 bytes, shifted right by one bit. Producer and subscription names are placed the same way.
   */
  public Partition findPartition(String key) {
    long hash = HASHER.hashBytesToLong(key.getBytes(UTF_8)) >>> 1;
    int low = 0;
    int high = partitions.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (partitions.get(middle).firstHash() <= hash) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return partitions.get(low);
  }

  /** Returns the partition with {@code id}, or null if there is none. */
  public @Nullable Partition findPartitionById(int id) {
    return partitions.stream().filter(partition -> partition.id() == id).findAny().orElse(null);
  }

  /** Returns the member with {@code id}, or null if there is none. */
  public @Nullable Member findMember(int id) {
    return members.stream().filter(member -> member.id() == id).findAny().orElse(null);
  }
}
