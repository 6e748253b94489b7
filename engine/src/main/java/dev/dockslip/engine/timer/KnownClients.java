package dev.dockslip.engine.timer;

import dev.dockslip.engine.input.ClientClock;
import dev.dockslip.engine.input.Session;
import dev.dockslip.engine.input.SharedReports;
import dev.dockslip.engine.journal.PartitionHeader;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.processor.Caller;
import dev.dockslip.engine.processor.LeaderClock;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.engine.timer.KnownClient.Query;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.message.BufferedKey;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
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
 * the handlers. Both include the {@link MessageWatermark}.
 *
 * <p>A client starts at the time of its registration, so the clients that arrive after a due time
 * do not prolong that timer's wait. An idle one is asked once for all partitions of the node.
 */
public final class KnownClients {
  private static final Logger LOGGER = LoggerFactory.getLogger(KnownClients.class);

  /** Exceeds the connections that a node accepts, so one of these clients is disconnected. */
  static final int MAX_CLIENT_COUNT = 32_768;

  /** This many clients add a millisecond between two passes over all, which bounds their cost. */
  private static final int CLIENTS_PER_SCAN_MILLISECOND = 200;

  private static final long HEARTBEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** While timers are due, the partition asks one active client per this time on average. */
  private static final long QUERY_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Likewise for the node and an idle client. */
  private static final long IDLE_QUERY_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** A client that is less behind passes a due time sooner than keys are worth sending. */
  private static final long MIN_LAG_MILLIS = 100;

  /** A longer wait for an answer is stored, so that a change of leader does not restart it. */
  private static final long MAX_UNSTORED_WAIT_MILLIS = 1000;

  /** How long a silent client, or an outage, lowers the watermark at most. */
  private static final long EXPIRY_MILLIS = TimeUnit.MINUTES.toMillis(1);

  /** The time in which other partitions resend the messages that a former leader had queued. */
  private static final long MIN_OUTAGE_MILLIS = 1000;

  private final LeaderContext context;
  private final LeaderClock clock;
  private final PartitionHeader header;
  private final MessageWatermark messages;
  private final long graceMillis;
  private final Map<Long, KnownClient> clientsById = new LinkedHashMap<>();
  private final Set<KeyLookup> openLookups = new LinkedHashSet<>();
  private long handledTime;
  private long releaseTime;
  private long arrivalWatermark;
  private long requestedTime;
  private long pausedNanos;
  private boolean isAnyClientLagging;
  private int idleClientCount;

  /** The lowest accepted time of the clients that are not silent, or a lower bound. */
  private long minAcceptedTime = Long.MAX_VALUE;

  /** The lowest accepted or delayed time of all clients, or a lower bound. */
  private long minReportedTime = Long.MAX_VALUE;

  private long nextScanNanos;
  private boolean isScanRound;
  private boolean wasLossUnaccepted;

  /** A client that registers earlier may have been trying to since before an outage. */
  private long reconnectEndNanos;

  /** The watermark until {@link PartitionHeader#watermarkHoldEndTime}. */
  private long heldWatermark;

  /** Increases with each pass over the clients that follows a change. */
  private long version;

  private boolean hasChanged;

  public KnownClients(LeaderContext context) {
    this.context = context;
    clock = context.clock();
    header = context.journal().getHeader();
    messages = new MessageWatermark(context);
    graceMillis = context.settings().timerGracePeriod().toMillis();
    releaseTime = header.inputWatermark;
    handledTime = releaseTime;
    wasLossUnaccepted = header.areCallsSuspended;
    nextScanNanos = clock.getNanoTime();
    reconnectEndNanos = clock.getNanoTime() + HEARTBEAT_NANOS;
    byte[] prefix = Table.KNOWN_CLIENT.getPrefix();
    context
        .journal()
        .scan(
            prefix,
            prefix,
            (rowKey, value) -> {
              inheritSilence(addClient(Table.readFields(rowKey).readLong()), value);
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
      attachClient(getOrAddClient(request.clientId()), caller);
    } else if (clientsById.remove(request.clientId()) != null) {
      context.journal().delete(createRowKey(request.clientId()));
      hasChanged = true;
    }
  }

  /** Registers a client, and takes in the input that it has held since before that. */
  public void registerInputs(Caller caller, Request.RegisterInputs request, long arrivalNanos) {
    KnownClient client = getOrAddClient(request.clientId());
    if (!request.isRelayed()) {
      attachClient(client, caller);
    } else if (client.isConnected() && !client.isSilent) {
      // A connection whose link drops all packets stays open, so only answers make a relay stale.
      return;
    } else if (client.isSilent && client.awaitedNanos != null) {
      // The client is alive, and is not to be forgotten while it holds the input.
      long silenceNanos = TimeUnit.MILLISECONDS.toNanos(graceMillis + MAX_UNSTORED_WAIT_MILLIS);
      client.awaitedNanos = Math.max(client.awaitedNanos, arrivalNanos - silenceNanos);
      client.earlierSilentMillis = 0;
    }
    long sendNanos =
        caller.session().getClientClock().getLatestNanos(request.sendNanos(), arrivalNanos);
    long ageNanos = Math.max(0, request.sendNanos() - request.oldestNanos());
    client.acceptedTime = Math.min(client.acceptedTime, clock.getTimeAt(sendNanos - ageNanos));
    lowerBounds(client);
    hasChanged = true;
  }

  private void attachClient(KnownClient client, Caller caller) {
    client.attachSession(caller.session());
    client.queryNanos = clock.getNanoTime() - HEARTBEAT_NANOS;
  }

  /** Takes the answer to a query. It also registers a client that was silent for too long. */
  public void handleReport(Caller caller, Request.ReportInputs report) {
    KnownClient client = getOrAddClient(report.clientId());
    Query query = client.findQuery(report.queryNanos());
    if (query != null) {
      removeAnsweredQueries(client, query.sendNanos());
    }
    if (!caller.session().equals(client.session)) {
      client.attachSession(caller.session());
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
    client.answeredQueryNanos = query.sendNanos();
    lowerBounds(client);
    hasChanged = true;
  }

  /** Keeps a pause of this node from counting as its clients' silence. */
  public void recordPause(long pauseNanos, boolean isOutage) {
    long nowNanos = clock.getNanoTime();
    pausedNanos += pauseNanos;
    if (isOutage) {
      reconnectEndNanos = nowNanos + HEARTBEAT_NANOS;
    }
    for (KnownClient client : clientsById.values()) {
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
    if (wasLossUnaccepted && !header.areCallsSuspended) {
      // The operator may open the producers only now.
      holdWatermark(EXPIRY_MILLIS);
    }
    wasLossUnaccepted = header.areCallsSuspended;
    isScanRound = clock.getNanoTime() - nextScanNanos >= 0;
    if (isScanRound) {
      scanClients(handledNanos);
    }
    messages.update(handledTime);
    releaseTime = Math.min(Math.min(handledTime, minAcceptedTime), messages.getReleaseTime());
    arrivalWatermark =
        Math.min(
            Math.min(handledTime, getHeldWatermark()),
            Math.min(minReportedTime, messages.getWatermark()));
    header.inputWatermark = Math.min(arrivalWatermark, queuedTime);
  }

  /**
   * Ends a round. A client that is slow to answer gets a further query per heartbeat, with the keys
   * of the due timers, so that a timer waits for one answer instead of a series of them.
   */
  public void sendQueries() {
    if (!isScanRound) {
      return;
    }
    long activeSpacingNanos = (clientsById.size() - idleClientCount) * QUERY_SPACING_NANOS;
    long idleSpacingNanos =
        Math.max(QUERY_SPACING_NANOS, idleClientCount * IDLE_QUERY_SPACING_NANOS);
    for (KnownClient client : clientsById.values()) {
      client.replaceClosedSession();
      Session session = client.session;
      long elapsedNanos = clock.getNanoTime() - client.queryNanos;
      boolean isPipelined = !client.queries.isEmpty();
      boolean isHeartbeatDue = elapsedNanos >= HEARTBEAT_NANOS;
      // The client drops the query of a partition that has moved, and a late answer registers it
      // only with the partition that has asked.
      boolean lacksOwnQuery = !isPipelined || client.queries.getLast().isShared();
      boolean mayAsk =
          isPipelined
              ? isHeartbeatDue && (lacksOwnQuery || !client.isSilent)
              : isHeartbeatDue
                  || elapsedNanos >= (client.isIdle ? idleSpacingNanos : activeSpacingNanos);
      if (session == null || !mayAsk) {
        continue;
      }
      Set<KeyLookup> lookups = listUnaskedLookups(client);
      boolean isBehind = client.acceptedTime < requestedTime && !client.isLagging;
      boolean needsAnswer = !lookups.isEmpty() || isBehind || (lacksOwnQuery && isHeartbeatDue);
      if (needsAnswer && (isPipelined || !joinSharedQuery(client))) {
        sendQuery(client, session, client.isLagging || isPipelined ? lookups : Set.of());
      }
    }
  }

  /** Returns whether {@code lookup} has its result, and keeps asking for it if not. */
  boolean pollLookup(KeyLookup lookup) {
    if (lookup.releaseTime >= lookup.time) {
      return true;
    }
    if (lookup.answeredTime < lookup.time) {
      pollAnswers(lookup);
    }
    long coveredTime = Math.min(lookup.answeredTime, messages.getReleaseTime());
    if (coveredTime < lookup.time) {
      return false;
    }
    lookup.releaseTime = coveredTime;
    lookup.watermark = Math.min(lookup.watermark, messages.getWatermark());
    return true;
  }

  private void pollAnswers(KeyLookup lookup) {
    if (lookup.time <= Math.min(handledTime, minAcceptedTime)
        && lookup.answerTimesByClientId.isEmpty()) {
      finishAnswers(lookup, minAcceptedTime, minReportedTime);
    } else if (lookup.checkedVersion != version) {
      lookup.checkedVersion = version;
      checkAnswers(lookup);
    }
  }

  void cancelLookups() {
    openLookups.clear();
  }

  private void checkAnswers(KeyLookup lookup) {
    long lookupReleaseTime = Long.MAX_VALUE;
    long watermark = Long.MAX_VALUE;
    for (KnownClient client : clientsById.values()) {
      long coveredTime = client.getCoveredTime(lookup);
      if (!client.isSilent) {
        if (coveredTime < lookup.time) {
          openLookups.add(lookup);
          return;
        }
        lookupReleaseTime = Math.min(lookupReleaseTime, coveredTime);
      }
      watermark = Math.min(watermark, Math.min(coveredTime, client.delayedTime));
    }
    finishAnswers(lookup, lookupReleaseTime, watermark);
  }

  private void finishAnswers(KeyLookup lookup, long coveredTime, long watermark) {
    openLookups.remove(lookup);
    // A client that registers later may hold input from before a later due time.
    lookup.answeredTime = Math.min(coveredTime, Math.max(lookup.time, handledTime));
    lookup.watermark = Math.min(lookup.watermark, Math.min(watermark, getHeldWatermark()));
  }

  private void scanClients(long handledNanos) {
    nextScanNanos =
        clock.getNanoTime()
            + TimeUnit.MILLISECONDS.toNanos(clientsById.size() / CLIENTS_PER_SCAN_MILLISECOND);
    minAcceptedTime = Long.MAX_VALUE;
    minReportedTime = Long.MAX_VALUE;
    isAnyClientLagging = false;
    idleClientCount = 0;
    for (Iterator<KnownClient> clients = clientsById.values().iterator(); clients.hasNext(); ) {
      KnownClient client = clients.next();
      adoptSharedReport(client);
      if (updateSilence(client, handledNanos)) {
        clients.remove();
        context.journal().delete(createRowKey(client.id));
      }
      idleClientCount += client.isIdle ? 1 : 0;
      lowerBounds(client);
    }
    version += hasChanged ? 1 : 0;
    hasChanged = false;
  }

  private void lowerBounds(KnownClient client) {
    if (!client.isSilent) {
      isAnyClientLagging |= client.isLagging;
      minAcceptedTime = Math.min(minAcceptedTime, client.acceptedTime);
    }
    minReportedTime = Math.min(minReportedTime, Math.min(client.acceptedTime, client.delayedTime));
  }

  /** Returns whether the client has been silent for so long that it is to be forgotten. */
  private boolean updateSilence(KnownClient client, long handledNanos) {
    long silentMillis = client.getSilentMillis(handledNanos);
    long totalMillis = silentMillis + client.earlierSilentMillis;
    boolean isExpired = totalMillis - graceMillis >= EXPIRY_MILLIS;
    if (isExpired || client.isSilent != (silentMillis > graceMillis)) {
      client.isSilent = silentMillis > graceMillis;
      LOGGER.info(
          "Partition {}: client {} {}",
          context.partition(),
          client.id,
          isExpired
              ? "is forgotten"
              : client.isSilent ? "is silent, so timers no longer wait for it" : "answers again");
      hasChanged = true;
    }
    if (!isExpired) {
      storeSilence(client, totalMillis);
    }
    return isExpired;
  }

  /** Takes in the client's latest answer to any partition of this node. */
  private void adoptSharedReport(KnownClient client) {
    Request.ReportInputs report = client.findSharedReport();
    client.isIdle = report != null && report.isIdle();
    if (report == null || report.queryNanos() <= client.answeredQueryNanos) {
      return;
    }
    long sendNanos = report.queryNanos();
    Query oldest = client.queries.peek();
    if (client.isIdle) {
      removeAnsweredQueries(client, sendNanos);
      client.answeredQueryNanos = sendNanos;
      client.queryNanos = Math.max(client.queryNanos, sendNanos);
      client.acceptedTime = Math.max(client.acceptedTime, clock.getTimeAt(sendNanos));
      client.delayedTime = Long.MAX_VALUE;
      client.isLagging = false;
      hasChanged = true;
    } else if (oldest != null && oldest.isShared() && oldest.sendNanos() <= sendNanos) {
      if (client.queries.size() > 1) {
        removeAnsweredQueries(client, oldest.sendNanos());
      } else {
        // The wait continues, with a query of this partition's own.
        client.queries.clear();
        client.queryNanos = clock.getNanoTime() - HEARTBEAT_NANOS;
      }
    }
  }

  /** Awaits the answer to another partition's recent query, and returns whether there is one. */
  private boolean joinSharedQuery(KnownClient client) {
    SharedReports reports = client.isIdle ? client.findSharedReports() : null;
    Long sendNanos = reports == null ? null : reports.findQueryNanos();
    if (sendNanos == null
        || sendNanos <= client.answeredQueryNanos
        || clock.getNanoTime() - sendNanos >= HEARTBEAT_NANOS) {
      return false;
    }
    client.addQuery(
        new Query(sendNanos, /* time= */ 0, pausedNanos, Set.of(), /* isShared= */ true),
        clock.getNanoTime());
    return true;
  }

  /** Returns the open lookups that no answer and no unanswered query of {@code client} covers. */
  private Set<KeyLookup> listUnaskedLookups(KnownClient client) {
    if (openLookups.isEmpty()) {
      return Set.of();
    }
    Set<KeyLookup> lookups = new LinkedHashSet<>();
    for (KeyLookup lookup : openLookups) {
      if (client.getCoveredTime(lookup) < lookup.time) {
        lookups.add(lookup);
      }
    }
    client.queries.forEach(query -> query.lookups().forEach(lookups::remove));
    return lookups;
  }

  /** Queries before the answered one have lost their answers. */
  private void removeAnsweredQueries(KnownClient client, long sendNanos) {
    client.removeQueriesUpTo(sendNanos, pausedNanos, context.host().getNanoTime());
  }

  private void sendQuery(KnownClient client, Session session, Set<KeyLookup> lookups) {
    List<Long> keyHashes = new ArrayList<>();
    lookups.forEach(lookup -> keyHashes.addAll(lookup.getKeyHashes()));
    long nowNanos = clock.getNanoTime();
    client.addQuery(
        new Query(nowNanos, handledTime, pausedNanos, lookups, /* isShared= */ false), nowNanos);
    SharedReports reports = session.findSharedReports();
    if (reports != null) {
      reports.recordQuery(nowNanos);
    }
    client.sendQuery(
        context.host(),
        new Response.InputQuery(context.partition(), client.queryNanos, graceMillis, keyHashes));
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

  /** After a restore or a recovery, producers may still have to resend the lost inputs. */
  private long getHeldWatermark() {
    return header.areCallsSuspended || clock.getTime() < header.watermarkHoldEndTime
        ? heldWatermark
        : Long.MAX_VALUE;
  }

  private KnownClient getOrAddClient(long clientId) {
    KnownClient client = clientsById.get(clientId);
    if (client == null) {
      if (clientsById.size() >= MAX_CLIENT_COUNT) {
        forgetDisconnectedClient();
      }
      client = addClient(clientId);
      context.journal().insert(createRowKey(clientId), RowWriter.EMPTY_VALUE);
    }
    return client;
  }

  /** Makes room for a client. The watermark stays behind for as long as it would have. */
  private void forgetDisconnectedClient() {
    KnownClient client =
        clientsById.values().stream()
            .filter(known -> !known.isConnected())
            .findFirst()
            .orElse(null);
    if (client == null) {
      holdWatermark(MIN_OUTAGE_MILLIS);
      throw new RequestException(
          ErrorCode.OVERLOADED,
          "partition %d has reached its limit of %d submitting clients"
              .formatted(context.partition(), MAX_CLIENT_COUNT));
    }
    holdWatermark(EXPIRY_MILLIS);
    clientsById.remove(client.id);
    context.journal().delete(createRowKey(client.id));
    hasChanged = true;
  }

  /** Stores the start of a long silence, and corrects it after a pause or a jump of the clock. */
  private void storeSilence(KnownClient client, long silentMillis) {
    Long storedTime = client.storedSilenceTime;
    long startTime = handledTime - silentMillis;
    if (silentMillis <= MAX_UNSTORED_WAIT_MILLIS) {
      if (storedTime != null) {
        client.storedSilenceTime = null;
        context.journal().put(createRowKey(client.id), RowWriter.EMPTY_VALUE);
      }
    } else if (storedTime == null || Math.abs(storedTime - startTime) > MAX_UNSTORED_WAIT_MILLIS) {
      client.storedSilenceTime = startTime;
      context
          .journal()
          .put(createRowKey(client.id), new ByteWriter().writeLong(startTime).toByteArray());
    }
  }

  /**
   * Continues a predecessor's wait for a silent client. After an outage beyond the grace period the
   * timers wait again, because the client may have returned meanwhile. No outage counts toward the
   * client's expiry, and it has at least the grace period to answer this leader.
   */
  private void inheritSilence(KnownClient client, byte[] rowValue) {
    if (rowValue.length > 0) {
      long startTime = new ByteReader(rowValue).readLong();
      long silentMillis = clock.getTime() - startTime;
      long outageMillis = clock.getOutageMillis();
      long waitMillis = outageMillis < graceMillis ? Math.clamp(silentMillis, 0, graceMillis) : 0;
      client.awaitedNanos = clock.getNanoTime() - TimeUnit.MILLISECONDS.toNanos(waitMillis);
      client.earlierSilentMillis =
          Math.max(0, Math.min(silentMillis - outageMillis, EXPIRY_MILLIS) - waitMillis);
      client.storedSilenceTime = startTime;
    }
  }

  private KnownClient addClient(long clientId) {
    long nowNanos = context.host().getNanoTime();
    KnownClient client =
        new KnownClient(
            clientId, nowNanos - reconnectEndNanos < 0 ? releaseTime : handledTime, nowNanos);
    client.queryNanos = clock.getNanoTime() - HEARTBEAT_NANOS;
    clientsById.put(clientId, client);
    lowerBounds(client);
    return client;
  }

  private long convertTime(ClientClock clientClock, long clientNanos, Query query) {
    long nanos = clientClock.getEarliestNanos(clientNanos, query.sendNanos());
    return nanos == query.sendNanos()
        ? query.time()
        : Math.min(query.time(), clock.getTimeAt(nanos));
  }

  private static byte[] createRowKey(long clientId) {
    return Table.KNOWN_CLIENT.startKey().writeLong(clientId).toByteArray();
  }
}
