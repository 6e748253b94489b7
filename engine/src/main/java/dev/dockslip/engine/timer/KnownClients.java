package dev.dockslip.engine.timer;

import dev.dockslip.engine.input.ClientClock;
import dev.dockslip.engine.input.Session;
import dev.dockslip.engine.journal.PartitionHeader;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.processor.Caller;
import dev.dockslip.engine.processor.LeaderClock;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.message.BufferedKey;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The clients that may hold input for the partition, and up to which time their input has been
 * accepted. The leader asks each for that time, regularly and whenever timers are due. It asks a
 * lagging client about the keys of those timers too. {@link Table#KNOWN_CLIENT} lists the clients,
 * so a new leader waits for the same ones. See journal/input-watermark.md.
 *
 * <p>Two times result. Timers up to the <em>release time</em> need no lookup by key; it ignores
 * silent clients and stalled producers. The <em>watermark</em> ignores nothing, and only informs
 * the handlers.
 */
public final class KnownClients {
  private static final Logger LOGGER = LoggerFactory.getLogger(KnownClients.class);

  /** Bounds the time that a round spends on the clients. */
  private static final int MAX_CLIENT_COUNT = 4096;

  private static final long HEARTBEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** While timers are due, the partition sends one query per this time on average. */
  private static final long QUERY_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A client that is less behind passes a due time sooner than keys are worth sending. */
  private static final long MIN_LAG_MILLIS = 100;

  /** A longer wait for an answer is stored, so that a change of leader does not restart it. */
  private static final long MAX_UNSTORED_WAIT_MILLIS = 1000;

  /** How long a silent client, or an outage, lowers the watermark at most. */
  private static final long EXPIRY_MILLIS = TimeUnit.MINUTES.toMillis(1);

  /** The time in which other partitions resend the messages that a former leader had queued. */
  private static final long MIN_OUTAGE_MILLIS = 1000;

  /**
   * An unanswered query, which covers the inputs that were submitted before {@code time}.
   *
   * @param pausedNanos the sum of this node's pauses before the query
   */
  private record Query(long sendNanos, long time, long pausedNanos, Set<KeyLookup> lookups) {}

  private static final class Client {
    final long id;

    /** The unanswered queries, oldest first. */
    final ArrayDeque<Query> queries = new ArrayDeque<>(1);

    /**
     * The sessions that were open when {@link #session} replaced them, oldest first. A delayed
     * request of an abandoned connection can arrive after those of the client's current one.
     */
    final ArrayDeque<Session> replacedSessions = new ArrayDeque<>(1);

    @Nullable Session session;
    long queryNanos;

    /** Since when an answer is awaited, without this node's pauses. Null between two queries. */
    @Nullable Long awaitedNanos;

    /** The {@link #awaitedNanos} that the client's row holds, if any. */
    @Nullable Long storedAwaitedNanos;

    /** The inputs that its advancing producers submitted earlier have been accepted. */
    long acceptedTime;

    /** A lower bound on the time of its inputs for which no timer waits. */
    long delayedTime = Long.MAX_VALUE;

    boolean isLagging;
    boolean isSilent;

    Client(long id, long acceptedTime, long nowNanos) {
      this.id = id;
      this.acceptedTime = acceptedTime;
      awaitedNanos = nowNanos;
    }
  }

  private final LeaderContext context;
  private final LeaderClock clock;
  private final PartitionHeader header;
  private final long graceMillis;
  private final Map<Long, Client> clientsById = new LinkedHashMap<>();
  private final Set<KeyLookup> openLookups = new LinkedHashSet<>();
  private long handledTime;
  private long releaseTime;
  private long arrivalWatermark;
  private long requestedTime;
  private long pausedNanos;
  private boolean isAnyClientLagging;

  /** The watermark until {@link PartitionHeader#watermarkHoldEndTime}. */
  private long heldWatermark;

  /** Increases with each change that may end a lookup. */
  private long version;

  public KnownClients(LeaderContext context) {
    this.context = context;
    clock = context.clock();
    header = context.journal().getHeader();
    graceMillis = context.settings().timerGracePeriod().toMillis();
    releaseTime = header.inputWatermark;
    byte[] prefix = Table.KNOWN_CLIENT.getPrefix();
    context
        .journal()
        .scan(
            prefix,
            prefix,
            (rowKey, value) -> {
              inheritWait(addClient(Table.readFields(rowKey).readLong()), value);
              return true;
            });
    heldWatermark = header.inputWatermark;
    if (clock.hasPredecessor()) {
      holdWatermark(Math.max(clock.getOutageMillis(), MIN_OUTAGE_MILLIS));
    }
  }

  public long getReleaseTime() {
    return releaseTime;
  }

  /** Returns the time before which no input is still to be admitted, as of this round. */
  public long getWatermark() {
    return header.inputWatermark;
  }

  /** Like {@link #getWatermark}, but ignores the partition's queue, which is known by key. */
  public long getArrivalWatermark() {
    return arrivalWatermark;
  }

  /**
   * Has the clients that are behind {@code time} asked again, and returns whether waiting for them
   * is over or useless.
   */
  public boolean pollReleaseTime(long time) {
    requestedTime = Math.max(requestedTime, time);
    return releaseTime >= time || isAnyClientLagging;
  }

  public void registerClient(Caller caller, Request.RegisterClient request) {
    if (request.isRegistered()) {
      Client client = getOrAddClient(request.clientId());
      attachSession(client, caller.session());
      client.queryNanos = clock.getNanoTime() - HEARTBEAT_NANOS;
    } else if (clientsById.remove(request.clientId()) != null) {
      context.journal().delete(createRowKey(request.clientId()));
      version++;
    }
  }

  /** Takes the answer to a query. It also registers a client that was silent for too long. */
  public void handleReport(Caller caller, Request.ReportInputs report) {
    Client client = getOrAddClient(report.clientId());
    Query query = removeAnsweredQuery(client, report.queryNanos());
    if (!caller.session().equals(client.session)) {
      attachSession(client, caller.session());
    }
    if (query == null) {
      return;
    }
    ClientClock clientClock = caller.session().getClientClock();
    client.acceptedTime = convertTime(clientClock, report.bufferedNanos(), query);
    client.isLagging = query.time() - client.acceptedTime >= MIN_LAG_MILLIS;
    client.delayedTime =
        Math.clamp(
            report.sourceTimeMillis(), 0, convertTime(clientClock, report.delayedNanos(), query));
    Map<Long, Long> timesByHash = new HashMap<>();
    for (BufferedKey key : report.bufferedKeys()) {
      timesByHash.put(key.keyHash(), convertTime(clientClock, key.submitNanos(), query));
    }
    for (KeyLookup lookup : query.lookups()) {
      lookup.addAnswer(client.id, query.time(), client.delayedTime, timesByHash);
    }
    version++;
  }

  /** Keeps a pause of this node from counting as its clients' silence. */
  public void recordPause(long pauseNanos) {
    long nowNanos = clock.getNanoTime();
    pausedNanos += pauseNanos;
    for (Client client : clientsById.values()) {
      if (client.awaitedNanos != null) {
        client.awaitedNanos = Math.min(client.awaitedNanos + pauseNanos, nowNanos);
      }
    }
    holdWatermark(TimeUnit.NANOSECONDS.toMillis(pauseNanos));
  }

  /**
   * Starts a round. Every request that arrived before {@code handledNanos}, or {@code
   * newHandledTime}, has been handled, and no input from before {@code queuedTime} is queued.
   */
  public void update(long handledNanos, long newHandledTime, long queuedTime) {
    handledTime = newHandledTime;
    releaseTime = handledTime;
    isAnyClientLagging = false;
    long watermark = Math.min(handledTime, getHeldWatermark());
    for (Iterator<Client> clients = clientsById.values().iterator(); clients.hasNext(); ) {
      Client client = clients.next();
      long silentMillis =
          client.awaitedNanos == null
              ? -1
              : TimeUnit.NANOSECONDS.toMillis(handledNanos - client.awaitedNanos);
      boolean isExpired = silentMillis - graceMillis >= EXPIRY_MILLIS;
      if (isExpired || client.isSilent != (silentMillis > graceMillis)) {
        client.isSilent = silentMillis > graceMillis;
        LOGGER.info(
            "Partition {}: client {} {}",
            context.partition(),
            client.id,
            isExpired
                ? "is forgotten"
                : client.isSilent ? "is silent, so timers no longer wait for it" : "answers again");
        version++;
      }
      if (isExpired) {
        clients.remove();
        context.journal().delete(createRowKey(client.id));
      } else {
        storeWait(client, silentMillis);
      }
      isAnyClientLagging |= client.isLagging && !client.isSilent;
      releaseTime = client.isSilent ? releaseTime : Math.min(releaseTime, client.acceptedTime);
      watermark = Math.min(watermark, Math.min(client.acceptedTime, client.delayedTime));
    }
    arrivalWatermark = watermark;
    header.inputWatermark = Math.min(watermark, queuedTime);
  }

  /**
   * Ends a round. A client that is slow to answer gets a further query per heartbeat, with the keys
   * of the due timers, so that a timer waits for one answer instead of a series of them.
   */
  public void sendQueries() {
    long spacingNanos = Math.min(clientsById.size() * QUERY_SPACING_NANOS, HEARTBEAT_NANOS);
    for (Client client : clientsById.values()) {
      if (!client.replacedSessions.isEmpty()
          && client.session != null
          && !client.session.isOpen()) {
        attachSession(client, client.replacedSessions.removeLast());
      }
      Session session = client.session;
      long idleNanos = clock.getNanoTime() - client.queryNanos;
      boolean isPipelined = !client.queries.isEmpty();
      if (session == null
          || idleNanos < (isPipelined ? HEARTBEAT_NANOS : spacingNanos)
          || (isPipelined && client.isSilent)) {
        continue;
      }
      Set<KeyLookup> lookups = listUnaskedLookups(client);
      boolean isBehind = client.acceptedTime < requestedTime && !client.isLagging;
      if (!lookups.isEmpty() || isBehind || (!isPipelined && idleNanos >= HEARTBEAT_NANOS)) {
        sendQuery(client, session, client.isLagging || isPipelined ? lookups : Set.of());
      }
    }
  }

  /** Returns whether {@code lookup} has its result, and keeps asking for it if not. */
  boolean pollLookup(KeyLookup lookup) {
    if (lookup.releaseTime < lookup.time && lookup.checkedVersion != version) {
      lookup.checkedVersion = version;
      long lookupReleaseTime = Long.MAX_VALUE;
      long watermark = getHeldWatermark();
      for (Client client : clientsById.values()) {
        long coveredTime = getCoveredTime(client, lookup);
        lookupReleaseTime =
            client.isSilent ? lookupReleaseTime : Math.min(lookupReleaseTime, coveredTime);
        watermark = Math.min(watermark, Math.min(coveredTime, client.delayedTime));
      }
      if (lookupReleaseTime < lookup.time) {
        openLookups.add(lookup);
      } else {
        openLookups.remove(lookup);
        // A client that registers later may hold input from before a later due time.
        lookup.releaseTime = Math.min(lookupReleaseTime, Math.max(lookup.time, handledTime));
        lookup.watermark = Math.min(lookup.watermark, watermark);
      }
    }
    return lookup.releaseTime >= lookup.time;
  }

  void cancelLookups() {
    openLookups.clear();
  }

  /** Returns the open lookups that no answer and no unanswered query of {@code client} covers. */
  private Set<KeyLookup> listUnaskedLookups(Client client) {
    if (openLookups.isEmpty()) {
      return Set.of();
    }
    Set<KeyLookup> lookups = new LinkedHashSet<>();
    for (KeyLookup lookup : openLookups) {
      if (getCoveredTime(client, lookup) < lookup.time) {
        lookups.add(lookup);
      }
    }
    client.queries.forEach(query -> query.lookups().forEach(lookups::remove));
    return lookups;
  }

  /** Returns the query from {@code sendNanos}, or null. Earlier queries have lost their answers. */
  private @Nullable Query removeAnsweredQuery(Client client, long sendNanos) {
    if (client.queries.stream().noneMatch(query -> query.sendNanos() == sendNanos)) {
      return null;
    }
    Query query;
    do {
      query = client.queries.remove();
    } while (query.sendNanos() != sendNanos);

    Query next = client.queries.peek();
    client.awaitedNanos =
        next == null
            ? null
            : Math.min(
                next.sendNanos() + pausedNanos - next.pausedNanos(), context.host().getNanoTime());
    return query;
  }

  private void sendQuery(Client client, Session session, Set<KeyLookup> lookups) {
    List<Long> keyHashes = new ArrayList<>();
    lookups.forEach(lookup -> keyHashes.addAll(lookup.getKeyHashes()));
    client.queryNanos = clock.getNanoTime();
    if (client.awaitedNanos == null) {
      client.awaitedNanos = client.queryNanos;
    }
    client.queries.add(new Query(client.queryNanos, handledTime, pausedNanos, lookups));
    context
        .host()
        .respond(
            new Caller(session, Frame.NOTIFICATION_ID),
            new Response.InputQuery(
                context.partition(), client.queryNanos, graceMillis, keyHashes));
  }

  /** Senders that the partition does not know retry for about as long as they were kept waiting. */
  public static void holdWatermark(PartitionHeader header, long time, long outageMillis) {
    header.watermarkHoldEndTime =
        Math.max(header.watermarkHoldEndTime, time + Math.min(outageMillis, EXPIRY_MILLIS));
  }

  private void holdWatermark(long outageMillis) {
    if (graceMillis > 0) {
      heldWatermark = header.inputWatermark;
      holdWatermark(header, clock.getTime(), outageMillis);
      context.journal().markHeaderDirty();
    }
  }

  private long getHeldWatermark() {
    return clock.getTime() < header.watermarkHoldEndTime ? heldWatermark : Long.MAX_VALUE;
  }

  private Client getOrAddClient(long clientId) {
    Client client = clientsById.get(clientId);
    if (client == null) {
      if (clientsById.size() >= MAX_CLIENT_COUNT) {
        holdWatermark(MIN_OUTAGE_MILLIS);
        throw new RequestException(
            ErrorCode.OVERLOADED,
            "partition %d has reached its limit of %d submitting clients"
                .formatted(context.partition(), MAX_CLIENT_COUNT));
      }
      client = addClient(clientId);
      context.journal().insert(createRowKey(clientId), RowWriter.EMPTY_VALUE);
    }
    return client;
  }

  /** Abandons the unanswered queries of {@code client}, and sends the next to {@code session}. */
  private void attachSession(Client client, Session session) {
    if (client.session != null) {
      client.replacedSessions.add(client.session);
    }
    client.replacedSessions.removeIf(replaced -> replaced.equals(session) || !replaced.isOpen());
    client.session = session;
    client.queries.clear();
  }

  private void storeWait(Client client, long silentMillis) {
    Long awaitedNanos = silentMillis > MAX_UNSTORED_WAIT_MILLIS ? client.awaitedNanos : null;
    if (!Objects.equals(awaitedNanos, client.storedAwaitedNanos)) {
      client.storedAwaitedNanos = awaitedNanos;
      byte[] value =
          awaitedNanos == null
              ? RowWriter.EMPTY_VALUE
              : new ByteWriter().writeLong(handledTime - silentMillis).toByteArray();
      context.journal().put(createRowKey(client.id), value);
    }
  }

  /**
   * Continues a predecessor's wait, up to the grace period, so a client is never forgotten early.
   * After a longer outage the wait starts again, because the client may have returned meanwhile.
   */
  private void inheritWait(Client client, byte[] rowValue) {
    if (rowValue.length > 0) {
      long waitMillis =
          clock.getOutageMillis() < graceMillis
              ? Math.clamp(clock.getTime() - new ByteReader(rowValue).readLong(), 0, graceMillis)
              : 0;
      client.awaitedNanos = clock.getNanoTime() - TimeUnit.MILLISECONDS.toNanos(waitMillis);
      client.storedAwaitedNanos = client.awaitedNanos;
    }
  }

  private Client addClient(long clientId) {
    Client client = new Client(clientId, header.inputWatermark, context.host().getNanoTime());
    client.queryNanos = clock.getNanoTime() - HEARTBEAT_NANOS;
    clientsById.put(clientId, client);
    return client;
  }

  private long convertTime(ClientClock clientClock, long clientNanos, Query query) {
    long nanos = clientClock.getEarliestNanos(clientNanos, query.sendNanos());
    return nanos == query.sendNanos()
        ? query.time()
        : Math.min(query.time(), clock.getTimeAt(nanos));
  }

  private static long getCoveredTime(Client client, KeyLookup lookup) {
    return Math.max(client.acceptedTime, lookup.answerTimesByClientId.getOrDefault(client.id, 0L));
  }

  private static byte[] createRowKey(long clientId) {
    return Table.KNOWN_CLIENT.startKey().writeLong(clientId).toByteArray();
  }
}
