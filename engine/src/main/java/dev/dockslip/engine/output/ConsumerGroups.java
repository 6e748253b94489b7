package dev.dockslip.engine.output;

import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The live consumer instances of the subscriptions that this partition coordinates, and the
 * partitions that they hold. The lists only guide load sharing and handovers, and epochs provide
 * the fencing, so they are neither stored nor linearizable.
 */
public final class ConsumerGroups {
  private static final int MAX_MEMBER_COUNT = 16_384;
  private static final long MAX_TIMEOUT_MILLIS = 600_000;

  /** A running instance announces itself every 400 ms, however long its session timeout is. */
  private static final long MAX_REJOIN_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);

  private record Member(String output, String subscription, String name) {}

  private record Heartbeat(long expiryNanos, BitSet heldPartitions) {}

  private final Map<Member, Heartbeat> heartbeats = new HashMap<>();

  /** How long the lists have been collected, up to the latest heartbeat. */
  private long collectionNanos;

  private long lastTimeNanos;

  /**
   * Starts or continues the lists. A split or a deployment restarts the leader within its term, and
   * the instances get the time to rejoin that the interruption has taken from them.
   */
  public void resumeCollection(long nowNanos) {
    lastTimeNanos = nowNanos;
    heartbeats.replaceAll(
        (_, heartbeat) ->
            heartbeat.expiryNanos() - nowNanos >= MAX_REJOIN_NANOS
                ? heartbeat
                : new Heartbeat(nowNanos + MAX_REJOIN_NANOS, heartbeat.heldPartitions()));
  }

  /**
   * Records a heartbeat.
   *
   * @param wasClaimed if false, no instance can have been reading under an earlier leader's list
   */
  public Response.Members joinSubscription(
      Request.JoinSubscription request, boolean wasClaimed, long nowNanos) {
    RequestException.validate(
        () ->
            List.of(request.output(), request.subscription(), request.member())
                .forEach(name -> Limits.checkKey("an output, subscription or member name", name)));
    collectionNanos += nowNanos - lastTimeNanos;
    lastTimeNanos = nowNanos;
    long timeoutNanos =
        TimeUnit.MILLISECONDS.toNanos(Math.clamp(request.timeoutMillis(), 0, MAX_TIMEOUT_MILLIS));
    Member joining = new Member(request.output(), request.subscription(), request.member());
    BitSet heldPartitions = collectPartitions(request.heldPartitions());
    heartbeats.remove(joining);
    heartbeats.values().removeIf(heartbeat -> nowNanos - heartbeat.expiryNanos() >= 0);
    if (heartbeats.size() >= MAX_MEMBER_COUNT) {
      throw new RequestException(
          ErrorCode.OVERLOADED,
          "the partition has reached the limit of " + MAX_MEMBER_COUNT + " consumer instances");
    }
    List<String> names = new ArrayList<>();
    BitSet contendedPartitions = new BitSet();
    heartbeats.forEach(
        (member, heartbeat) -> {
          if (member.output().equals(joining.output())
              && member.subscription().equals(joining.subscription())) {
            names.add(member.name());
            contendedPartitions.or(heartbeat.heldPartitions());
          }
        });
    contendedPartitions.and(heldPartitions);
    if (timeoutNanos > 0) {
      heartbeats.put(joining, new Heartbeat(nowNanos + timeoutNanos, heldPartitions));
      names.add(joining.name());
    }
    Collections.sort(names);
    return new Response.Members(
        names,
        !wasClaimed || collectionNanos >= Math.min(timeoutNanos / 2, MAX_REJOIN_NANOS),
        contendedPartitions.stream().boxed().toList());
  }

  private BitSet collectPartitions(List<Integer> partitions) {
    // A consumer can know of a split before this node does.
    int maxPartition = Placement.CONTROL_GROUP_ID - 1;
    BitSet collected = new BitSet();
    for (int partition : partitions) {
      if (partition > maxPartition) {
        throw new RequestException(
            ErrorCode.INVALID_REQUEST, "the cluster has no partition " + partition);
      }
      collected.set(partition);
    }
    return collected;
  }
}
