package dev.dockslip.engine.call;

import dev.dockslip.protocol.message.PermitMessage;
import java.util.List;

/**
 * What rate limits need of the cluster. The permits of a service come from the leader of the
 * partition that the service's name hashes into.
 */
public interface PermitNetwork {
  /** Returns the replicas of that partition. */
  List<Integer> listIssuerCandidates(String service);

  /** Returns the term in which this node holds that partition's lease, or 0 if it does not. */
  long getLeaseTerm(String service);

  /** Sends {@code message}, which may be lost or late. It is never delivered inside this call. */
  void sendMessage(int nodeId, PermitMessage message);
}
