package dev.dockslip.engine.output;

import dev.dockslip.engine.processor.LeaderClock;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The live consumer instances of the subscriptions that this partition coordinates. The lists only
 * guide load sharing, and epochs provide the fencing, so they are neither stored nor linearizable.
 */
public final class ConsumerGroups {
  private static final int MAX_MEMBER_COUNT = 16_384;
  private static final long MAX_TIMEOUT_MILLIS = 600_000;

  /** A running instance announces itself every 400 ms, however long its session timeout is. */
  private static final long MAX_REJOIN_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);

  private record Member(String output, String subscription, String name) {}

  private final LeaderClock clock;
  private final long startNanos;
  private final Map<Member, Long> expiryNanosByMember = new HashMap<>();

  public ConsumerGroups(LeaderClock clock) {
    this.clock = clock;
    startNanos = clock.getNanoTime();
  }

  public Response.Members joinSubscription(Request.JoinSubscription request) {
    RequestException.validate(
        () ->
            List.of(request.output(), request.subscription(), request.member())
                .forEach(name -> Limits.checkKey("an output, subscription or member name", name)));
    long nowNanos = clock.getNanoTime();
    long timeoutNanos =
        TimeUnit.MILLISECONDS.toNanos(Math.clamp(request.timeoutMillis(), 0, MAX_TIMEOUT_MILLIS));
    Member joining = new Member(request.output(), request.subscription(), request.member());
    expiryNanosByMember.remove(joining);
    expiryNanosByMember.values().removeIf(expiryNanos -> nowNanos - expiryNanos >= 0);
    if (expiryNanosByMember.size() >= MAX_MEMBER_COUNT) {
      throw new RequestException(
          ErrorCode.OVERLOADED,
          "the partition has reached the limit of " + MAX_MEMBER_COUNT + " consumer instances");
    }
    if (timeoutNanos > 0) {
      expiryNanosByMember.put(joining, nowNanos + timeoutNanos);
    }
    List<String> names =
        expiryNanosByMember.keySet().stream()
            .filter(
                member ->
                    member.output().equals(joining.output())
                        && member.subscription().equals(joining.subscription()))
            .map(Member::name)
            .sorted()
            .toList();
    return new Response.Members(
        names, nowNanos - startNanos >= Math.min(timeoutNanos / 2, MAX_REJOIN_NANOS));
  }
}
