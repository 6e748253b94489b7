package dev.dockslip.engine.replication;

import dev.dockslip.protocol.message.Response;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads the commit indexes of the partitions that this node leads, linearizably. A lease does not
 * suffice for that, because a successor commits before the lease ends.
 */
final class ArchivePositionQueries {
  private record Query(long arrivalNanos, Consumer<List<Response.ArchivePosition>> callback) {}

  private final HostContext host;

  /** Each waits for at most one lease, which a quorum's later responses renew or which ends. */
  private final Deque<Query> queries = new ArrayDeque<>();

  ArchivePositionQueries(HostContext host) {
    this.host = host;
  }

  /**
   * Passes the position of each partition that this node uploads to {@code callback}, once a quorum
   * has confirmed that the node still led it at the time of this call.
   */
  void addQuery(Consumer<List<Response.ArchivePosition>> callback) {
    queries.add(new Query(host.loop.getNanoTime(), callback));
  }

  void tick() {
    while (!queries.isEmpty() && isConfirmed(queries.element())) {
      queries
          .remove()
          .callback()
          .accept(
              host.replicas.values().stream()
                  .flatMap(replica -> replica.getArchiver().findPosition().stream())
                  .toList());
    }
  }

  private boolean isConfirmed(Query query) {
    return host.replicas.values().stream()
        .noneMatch(replica -> replica.getArchiver().awaitsConfirmationOf(query.arrivalNanos()));
  }
}
