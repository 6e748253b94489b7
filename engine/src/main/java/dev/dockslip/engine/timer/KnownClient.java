package dev.dockslip.engine.timer;

import dev.dockslip.engine.input.Session;
import dev.dockslip.engine.input.SharedReports;
import dev.dockslip.engine.processor.Caller;
import dev.dockslip.engine.processor.LeaderHost;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayDeque;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One of the {@link KnownClients}: its connection, its unanswered queries and its last answer. */
final class KnownClient {
  /**
   * An unanswered query, which covers the inputs that were submitted before {@code time}.
   *
   * @param pausedNanos the sum of this node's pauses before the query
   * @param isShared whether another partition has sent it, so that only an idle report answers it
   */
  record Query(
      long sendNanos, long time, long pausedNanos, Set<KeyLookup> lookups, boolean isShared) {}

  final long id;

  /** The unanswered queries, oldest first. */
  final ArrayDeque<Query> queries = new ArrayDeque<>(1);

  /**
   * The sessions that were open when {@link #session} replaced them, oldest first. A delayed
   * request of an abandoned connection can arrive after those of the client's current one.
   */
  private final ArrayDeque<Session> replacedSessions = new ArrayDeque<>(1);

  @Nullable Session session;

  /** When the latest query was sent. */
  long queryNanos;

  /** When the latest answered query was sent. */
  long answeredQueryNanos = Long.MIN_VALUE;

  /** Since when an answer is awaited, without this node's pauses. Null between two queries. */
  @Nullable Long awaitedNanos;

  /** The silence before {@link #awaitedNanos}, which counts only toward the client's expiry. */
  long earlierSilentMillis;

  /** The start of the silence that the client's row holds, if any. */
  @Nullable Long storedSilenceTime;

  /** The inputs that its advancing producers submitted earlier have been accepted. */
  long acceptedTime;

  /** A lower bound on the time of its inputs for which no timer waits. */
  long delayedTime = Long.MAX_VALUE;

  boolean isLagging;
  boolean isSilent;

  /** Whether its latest report to this node had no input for any partition. */
  boolean isIdle;

  KnownClient(long id, long acceptedTime, long nowNanos) {
    this.id = id;
    this.acceptedTime = acceptedTime;
    awaitedNanos = nowNanos;
  }

  boolean isConnected() {
    return session != null && session.isOpen();
  }

  /** Abandons the unanswered queries, and sends the next to {@code newSession}. */
  void attachSession(Session newSession) {
    if (session != null) {
      replacedSessions.add(session);
    }
    replacedSessions.removeIf(replaced -> replaced.equals(newSession) || !replaced.isOpen());
    session = newSession;
    queries.clear();
    isIdle = false;
  }

  /** Sends {@code query} on each open connection, since any may be the client's current one. */
  void sendQuery(LeaderHost host, Response.InputQuery query) {
    if (session != null) {
      host.respond(new Caller(session, Frame.NOTIFICATION_ID), query);
    }
    for (Session replaced : replacedSessions) {
      if (replaced.isOpen()) {
        host.respond(new Caller(replaced, Frame.NOTIFICATION_ID), query);
      }
    }
  }

  void replaceClosedSession() {
    if (!replacedSessions.isEmpty() && !isConnected()) {
      attachSession(replacedSessions.removeLast());
    }
  }

  @Nullable SharedReports findSharedReports() {
    return session == null ? null : session.findSharedReports();
  }

  /** Returns the client's latest report to any partition of this node, or null. */
  Request.@Nullable ReportInputs findSharedReport() {
    SharedReports reports = findSharedReports();
    Request.ReportInputs report = reports == null ? null : reports.findReport();
    return report != null && report.clientId() == id ? report : null;
  }

  /** Returns for how long an answer has been awaited at {@code nowNanos}, or -1. */
  long getSilentMillis(long nowNanos) {
    return awaitedNanos == null ? -1 : TimeUnit.NANOSECONDS.toMillis(nowNanos - awaitedNanos);
  }

  void addQuery(Query query, long nowNanos) {
    queries.add(query);
    queryNanos = query.sendNanos();
    if (awaitedNanos == null) {
      awaitedNanos = nowNanos;
    }
  }

  /** Returns the partition's own unanswered query from {@code sendNanos}, or null. */
  @Nullable Query findQuery(long sendNanos) {
    for (Query query : queries) {
      if (query.sendNanos() == sendNanos && !query.isShared()) {
        return query;
      }
    }
    return null;
  }

  /** Removes the queries up to {@code sendNanos}, and counts the silence from the next one. */
  void removeQueriesUpTo(long sendNanos, long pausedNanos, long nowNanos) {
    if (queries.removeIf(query -> query.sendNanos() <= sendNanos)
        || (queries.isEmpty() && awaitedNanos != null && awaitedNanos <= sendNanos)) {
      Query next = queries.peek();
      awaitedNanos =
          next == null
              ? null
              : Math.min(next.sendNanos() + pausedNanos - next.pausedNanos(), nowNanos);
      earlierSilentMillis = 0;
    }
  }

  /** Returns the time before which the client's answers cover the keys of {@code lookup}. */
  long getCoveredTime(KeyLookup lookup) {
    return lookup.answerTimesByClientId.isEmpty()
        ? acceptedTime
        : Math.max(acceptedTime, lookup.answerTimesByClientId.getOrDefault(id, 0L));
  }
}
