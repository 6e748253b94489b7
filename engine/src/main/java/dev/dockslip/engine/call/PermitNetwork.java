package dev.dockslip.engine.call;

import dev.dockslip.protocol.message.PermitMessage;
import java.util.List;

/**
 * What rate limits need of the cluster. The permits of a service come from the leader of its
 * <em>issuing partition</em>, which the service's name hashes into.
 */
public interface PermitNetwork {
  /** Returns the replicas of the issuing partition, and any other node that is likely to issue. */
  List<Integer> listIssuerCandidates(String service);

  /** Returns the term in which this node holds that partition's lease, or 0 if it does not. */
  long getLeaseTerm(String service);

  /** Sends {@code message}, which may be lost or late. It is never delivered inside this call. */
  void sendMessage(int nodeId, PermitMessage message);

  /** Returns whether all nodes know loans and extended demands. The other defaults suit false. */
  default boolean supportsLoans() {
    return false;
  }

  /**
   * Returns the ids of the founding partitions in an order that all nodes share, with the issuing
   * one first. It is empty without {@link #supportsLoans}, and never changes otherwise.
   */
  default List<Integer> listSharePartitions(String service) {
    return List.of();
  }

  /** Like {@link #getLeaseTerm}, for any partition. */
  default long getPartitionLeaseTerm(int partitionId) {
    return 0;
  }

  /** Returns the nodes that can own shares. It is empty without {@link #supportsLoans}. */
  default List<Integer> listMemberIds() {
    return List.of();
  }
}
