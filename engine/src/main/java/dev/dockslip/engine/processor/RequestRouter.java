package dev.dockslip.engine.processor;

import dev.dockslip.engine.admin.DeadLetters;
import dev.dockslip.engine.admin.KeyCommands;
import dev.dockslip.engine.admin.KeyErasures;
import dev.dockslip.engine.admin.PurgePage;
import dev.dockslip.engine.admin.Purges;
import dev.dockslip.engine.call.Calls;
import dev.dockslip.engine.call.LostCallPauses;
import dev.dockslip.engine.compat.OutcomeHashBackfill;
import dev.dockslip.engine.history.LogScanQueue;
import dev.dockslip.engine.history.RecentKeyScan;
import dev.dockslip.engine.input.InputAdmission;
import dev.dockslip.engine.input.InputResultRows;
import dev.dockslip.engine.input.UsedPositionQueries;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.key.KeyQueries;
import dev.dockslip.engine.key.KeyReadReserve;
import dev.dockslip.engine.listing.Broadcasts;
import dev.dockslip.engine.listing.KeyScans;
import dev.dockslip.engine.output.ConsumerGroups;
import dev.dockslip.engine.output.Streams;
import dev.dockslip.engine.output.Subscriptions;
import dev.dockslip.engine.recovery.RecoveryLoss;
import dev.dockslip.engine.split.Ancestry;
import dev.dockslip.engine.timer.KnownClients;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/** Passes each request to the part of the leader that serves it. */
final class RequestRouter {

  private final LeaderContext context;
  private final Streams streams;
  private final InputAdmission admission;
  private final KnownClients clients;
  private final Subscriptions subscriptions;
  private final ConsumerGroups consumerGroups;
  private final KeyQueries queries;
  private final KeyCommands commands;
  private final Calls calls;
  private final LostCallPauses lostCalls;
  private final Purges purges;
  private final KeyScans keyScans;
  private final Broadcasts broadcasts;
  private final KeyErasures erasures;
  private final OutcomeHashBackfill outcomeBackfill;
  private final UsedPositionQueries usedPositions;
  private final KeyReadReserve readReserve;

  /** For fetches and listings, which would otherwise use up the reserve of key reads. */
  private final KeyReadReserve bulkReadReserve;

  private final Supplier<Response> statusSupplier;
  private final LogScanQueue scans;

  RequestRouter(
      LeaderContext context,
      Streams streams,
      InputAdmission admission,
      KnownClients clients,
      Subscriptions subscriptions,
      KeyQueries queries,
      KeyCommands commands,
      Calls calls,
      LostCallPauses lostCalls,
      Purges purges,
      KeyScans keyScans,
      Broadcasts broadcasts,
      KeyErasures erasures,
      OutcomeHashBackfill outcomeBackfill,
      Supplier<Response> statusSupplier) {
    this.context = context;
    this.streams = streams;
    this.admission = admission;
    this.clients = clients;
    this.subscriptions = subscriptions;
    this.consumerGroups = context.host().getConsumerGroups();
    consumerGroups.resumeCollection(context.clock().getNanoTime());
    this.scans = new LogScanQueue(context);
    this.queries = queries;
    this.commands = commands;
    this.calls = calls;
    this.lostCalls = lostCalls;
    this.purges = purges;
    this.keyScans = keyScans;
    this.broadcasts = broadcasts;
    this.erasures = erasures;
    this.outcomeBackfill = outcomeBackfill;
    usedPositions = new UsedPositionQueries(context);
    readReserve = new KeyReadReserve(context);
    bulkReadReserve = new KeyReadReserve(context);
    this.statusSupplier = statusSupplier;
  }

  /** Answers and refusals alike wait for a commit, because they reflect speculative rows. */
  void routeRequest(Caller caller, Request.ToPartition request, long arrivalNanos, int byteCount) {
    try {
      switch (request) {
        case Request.Produce _,
            Request.SubmitEvent _,
            Request.OpenProducer _,
            Request.OpenNamedProducer _ ->
            admission.enqueueRequest(caller, request, arrivalNanos, byteCount);
        case Request.RegisterClient registration -> {
          clients.registerClient(caller, registration);
          context.respondAfterCommit(caller, new Response.Done());
        }
        case Request.RegisterInputs registration ->
            runCommand(caller, () -> clients.registerInputs(caller, registration, arrivalNanos));
        case Request.GetLastPosition query ->
            context.respondAfterCommit(caller, admission.findLastPosition(query, caller.session()));
        case Request.ReportInputs report -> {
          clients.handleReport(caller, report);
          context.host().respond(caller, new Response.Done());
        }
        case Request.Fetch fetch -> subscriptions.fetchEmits(caller, fetch, bulkReadReserve);
        case Request.PeekEmits peek -> subscriptions.peekEmits(caller, peek, bulkReadReserve);
        case Request.JoinSubscription join ->
            context
                .host()
                .respond(
                    caller,
                    consumerGroups.joinSubscription(
                        join, subscriptions.wasClaimed(join), context.clock().getNanoTime()));
        case Request.Claim claim ->
            context.respondAfterCommit(caller, subscriptions.claimSubscription(claim));
        case Request.ConditionalClaim claim ->
            context.respondAfterCommit(caller, subscriptions.claimIfCurrent(claim));
        case Request.Acknowledge acknowledge ->
            runCommand(caller, () -> subscriptions.acknowledgeEmits(acknowledge));
        case Request.DeleteSubscription delete ->
            context.respondAfterCommit(caller, subscriptions.deleteSubscription(delete));
        case Request.ReadKey read ->
            readReserve.answerRead(
                caller, read, () -> queries.readKey(getKeyId(read), read.valueName()));
        case Request.ReadMapEntries read ->
            readReserve.answerRead(
                caller, read, () -> queries.readMapEntries(getKeyId(read), read));
        case Request.ListMapNames list ->
            answerListing(caller, list, () -> queries.listMapNames(getKeyId(list)));
        case Request.ListKeyDeadLetters list ->
            answerListing(caller, list, () -> queries.listDeadLetters(getKeyId(list)));
        case Request.ReadJournal read ->
            scans.addScan(
                caller,
                () -> queries.createJournalScan(getKeyId(read), read, context.host().getTracer()));
        case Request.ListRecentKeys list ->
            scans.addScan(
                caller,
                () -> new RecentKeyScan(list.limit(), context.journal().estimateOpenIndex()));
        case Request.ScanKeys scan -> keyScans.scanKeys(caller, scan);
        case Request.Broadcast broadcast -> broadcasts.broadcastPage(caller, broadcast);
        case Request.EraseKey erase -> context.respondAfterCommit(caller, erasures.eraseKey(erase));
        case Request.ListFailures list ->
            answerListing(caller, list, () -> queries.listFailures(list));
        case Request.ListStoredOutcomes list ->
            answerListing(
                caller,
                list,
                () ->
                    list.listsReplies()
                        ? InputResultRows.listReplies(
                            list, caller.session(), context, outcomeBackfill)
                        : DeadLetters.listFailedInputs(
                            list, caller.session(), new PurgePage(context)));
        case Request.ListUsedPositions list ->
            answerListing(caller, list, () -> usedPositions.listPositions(list, caller.session()));
        case Request.CompareInputs compare ->
            answerListing(
                caller, compare, () -> usedPositions.findConflicts(compare, caller.session()));
        case Request.ControlKey control ->
            context.respondAfterCommit(caller, commands.controlKey(getKeyId(control), control));
        case Request.ResolveCall resolve ->
            runCommand(caller, () -> commands.resolveCall(getKeyId(resolve), resolve));
        case Request.StopCall stop ->
            context.respondAfterCommit(
                caller, calls.timeouts().stopCall(getKeyId(stop), stop.callId()));
        case Request.ListOpenCalls list ->
            answerListing(caller, list, () -> calls.queries().listOpenCalls(list));
        case Request.Purge purge -> context.respondAfterCommit(caller, purges.purgePage(purge));
        case Request.GetLoss query ->
            context.respondAfterCommit(
                caller,
                RecoveryLoss.createReport(context, streams.getOutboxes(), query.recoveryIds()));
        case Request.GetAncestorOutboxes _ ->
            context.respondAfterCommit(
                caller,
                new Response.AncestorOutboxes(Ancestry.load(context.journal()).listOutboxEnds()));
        case Request.GetLostCallSearch _ ->
            context.respondAfterCommit(caller, lostCalls.describeSearch());
        case Request.EnableCalls enable -> {
          lostCalls.checkSearchCanEnd();
          runCommand(caller, () -> RecoveryLoss.acceptLoss(context, enable.recoveryId()));
        }
        case Request.GetPartitionStatus _ ->
            context.respondAfterCommit(caller, statusSupplier.get());
      }
    } catch (RequestException exception) {
      context.respondAfterCommit(caller, exception.toFailure());
    }
  }

  private void answerListing(Caller caller, Request request, Supplier<Response> query) {
    // Page tokens are arrays, so repeated requests are not equal.
    CRC32C checksum = new CRC32C();
    checksum.update(FrameCodec.encode(new Frame(/* requestId= */ 1, request)));
    bulkReadReserve.answerRead(caller, checksum.getValue(), query);
  }

  private void runCommand(Caller caller, Runnable command) {
    command.run();
    context.respondAfterCommit(caller, new Response.Done());
  }

  private KeyId getKeyId(Request.ToKey request) {
    RequestException.validate(() -> context.checkKey(request.keyType(), request.key()));
    KeyId keyId = new KeyId(request.keyType(), request.key());
    erasures.checkNotErasing(keyId);
    return keyId;
  }
}
