package dev.dockslip.verification.simulation.mutation;

import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;

/** Deliberate bugs, each with the checkers that must report it. */
@SuppressWarnings("ImmutableEnumChecker") // The fields are never modified.
enum Mutation {
  ACKNOWLEDGEMENT_BEFORE_FSYNC(
      new Rewrite(
          "raft.RaftLog.getDurableIndex",
          "GETFIELD durableIndex",
          (code, _) ->
              code.invokevirtual(
                  ClassDesc.of("dev.dockslip.raft.RaftLog"),
                  "getLastIndex",
                  MethodTypeDesc.of(ConstantDescs.CD_long))),
      "AcknowledgedInputsDurable"),
  FSYNC_OMITTED(Rewrite.skip("storage.log.LogWriter.writeBatch", "sync"), "Progress"),
  /** The quorum's index is replaced by the first argument, which is the leader's own. */
  COMMIT_WITHOUT_QUORUM(
      new Rewrite(
          "raft.Leader.advanceCommitIndex",
          "getQuorumValue",
          (code, _) -> code.pop().dup2_x1().pop2().pop()),
      "NoFatalError"),
  DAMAGED_DISK_VOTES(
      Rewrite.replaceResult("raft.HardState.recovering", "GETFIELD recovering", 0), "NoFatalError"),
  IDEMPOTENCY_KEY_FORGOTTEN_AT_MIDNIGHT(
      Rewrite.addToResult("engine.input.IdempotencyTable.expireEntries", "getToday", 1),
      "InputsExactlyOnce"),
  CHECKPOINT_REQUEST_IGNORED(
      Rewrite.skip("engine.partition.PartitionEngine.requestCheckpoint", "requestCheckpoint"),
      "BoundedLog"),
  DELETED_KEY_KEEPS_ROWS(
      Rewrite.skip("engine.invocation.KeyData.clear", "deletePrefix"), "SerialKeyHistory"),
  RESPONSE_BEFORE_COMMIT(
      Rewrite.runBeforeCommit("engine.processor.LeaderContext.respondAfterCommit"),
      "AcknowledgedInputsDurable",
      "LinearizableReads"),
  LEADER_FENCE_REMOVED(
      Rewrite.replaceResult("raft.RaftNode.handleAppend", "getTerm", 0L), "NoFatalError"),
  LEASE_STARTS_AT_ELECTION(
      Rewrite.replaceResult("raft.Leader.hasLease", "hasLeaseStarted", 1), "ExclusiveLease"),
  CONSUMER_FENCE_REMOVED(
      Rewrite.replaceResult("client.Cursor.advance", "equals", 1), "EmitsExactlyOnce"),
  CALL_BEFORE_INTENT(
      Rewrite.runBeforeCommit("engine.call.CallQueues.enqueueCall"),
      "OneIdPerCall",
      "CallsHaveCommittedInvocation"),
  DUPLICATE_REFUSAL_JOURNALED(
      Rewrite.replaceResult(
          "engine.call.AttemptEvaluator.evaluateResult", "mayOverlapEarlierAttempt", 0),
      "CallResultsStable"),
  /** Every refusal is treated as if an earlier attempt had had an unknown outcome. */
  REFUSAL_REPORTED_AS_UNKNOWN(
      new Rewrite(
          "engine.call.AttemptEvaluator.evaluateResult",
          "GETFIELD lastAmbiguityNanos",
          (code, _) ->
              code.pop()
                  .lconst_0()
                  .invokestatic(
                      ConstantDescs.CD_Long,
                      "valueOf",
                      MethodTypeDesc.of(ConstantDescs.CD_Long, ConstantDescs.CD_long))),
      "CallResultsStable"),
  CALL_HIDDEN_BY_DEAD_LETTER(
      Rewrite.replaceResult("engine.invocation.CallReplay.isAbandoned", "contains", 1),
      "CallsAbandonedExplicitly"),
  CALL_HIDDEN_BY_SKIP(
      Rewrite.replaceResult("engine.admin.KeyCommands.skipInvocation", "isEmpty", 1),
      "CallsAbandonedExplicitly"),
  ATTEMPT_BEFORE_MARKER(
      Rewrite.runBeforeCommit("engine.call.CallAttemptRows$Marker.commitMarker"),
      "CallsAtMostOnce"),
  DEDUPLICATION_OFF(
      Rewrite.replaceResult("engine.input.InputAdmission.admitNext", "getUsedPosition", 0L),
      "InputsExactlyOnce",
      "MessagesExactlyOnce"),
  POSITION_GAP_ACCEPTED(
      Rewrite.replaceResult("engine.input.ProducerTable.beginBatch", "previousPosition", 0L),
      "InputsInOrder"),
  UNKNOWN_REPORTED_AS_NOT_APPLIED(
      Rewrite.replaceResult("client.InputLedger.abortInputs", "mayBeDelivered", 0),
      "RefusedInputsNotApplied"),
  SPECULATIVE_STATE_KEPT(
      Rewrite.skip("engine.partition.ReplicatedRows.discardSpeculation", "PUTFIELD cache"),
      "NoFatalError"),
  DIVERGENT_REPLAY_ACCEPTED(
      Rewrite.replaceResult("engine.invocation.CallReplay.matchCall", "matchesBody", 1),
      "CallResultsStable"),
  VERSION_PIN_IGNORED(
      Rewrite.replaceResult(
          "engine.invocation.VersionPin.selectApplication", "GETFIELD isReleased", 1),
      "FailuresHaveCause"),
  REPLAY_CHANGES_TIME(
      Rewrite.addToResult("engine.invocation.Invocation.endWait", "GETFIELD time", 1),
      "FailuresHaveCause"),
  CALL_DEADLINE_IGNORED(
      Rewrite.addToResult("engine.call.CallQueues.computeDeadline", "getTime", 3_600_000),
      "CallsWithinIdempotencyWindow"),
  TIMER_FIRED_ON_ONE_CLOCK(
      new Rewrite(
          "engine.replication.ClockEstimator.estimateFromReplicas",
          "IDIV",
          (code, _) -> code.pop2().iconst_0()),
      "TimersNeverEarly"),
  TIMER_CANCELLATION_IGNORED(
      Rewrite.skip("engine.invocation.StateViews$TimerView.cancel", "removeTimer"),
      "TimersExactlyOnce"),
  TIMERS_LATE(
      Rewrite.addToResult("engine.processor.PartitionProcessor.beginRound", "getTimeAt", -6_000),
      "TimersTimely"),
  LATER_INPUT_OVERTAKES_TIMER(
      Rewrite.replaceResult(
          "engine.invocation.InvocationStarter.startWaitingInput", "submitTime", 0L),
      "TimersOrderedWithInputs"),
  RECOVERY_IDS_COUNTED(
      Rewrite.replaceResult("engine.replication.RecoveryIds.createFirstTerm", "toSeconds", 0L),
      "IdsNeverReused"),
  CALLS_CONTINUE_AFTER_RECOVERY(
      Rewrite.skip("engine.journal.PartitionHeader.recordRecovery", "PUTFIELD areCallsSuspended"),
      "CallsSuspended"),
  OUTBOX_REUSED_AFTER_RECOVERY(
      Rewrite.replaceResult("engine.output.Streams.getOutbox", "GETFIELD recoveryId", 0),
      "RetainedEffectsExactlyOnce"),
  ARCHIVE_NOT_COMPARED(
      Rewrite.replaceResult("engine.replication.ArchiveCheck.handleResponse", "isEmpty", 1),
      "CallsSuspended"),
  OLDEST_COPY_IS_THE_SOURCE(
      new Rewrite(
          "engine.recovery.RecoveryPlanner.findNewestCopy",
          "max",
          (code, instruction) -> {
            InvokeInstruction call = (InvokeInstruction) instruction;
            code.invokeinterface(call.owner().asSymbol(), "min", call.typeSymbol());
          }),
      "RecoveryCompletes"),
  CUT_IGNORES_UNSENT_MESSAGES(
      Rewrite.replaceResult(
          "archive.restore.CutRules.findUnsentMessage", "getSentSequence", Long.MAX_VALUE),
      "ConsistentPrefix"),
  CUT_IGNORES_LOST_MESSAGES(
      Rewrite.replaceResult("archive.restore.CutRules.findUnreceivedMessage", "longValue", 0L),
      "ConsistentPrefix"),
  LOST_INTERVAL_IGNORES_CUT(
      Rewrite.skip("archive.restore.StreamCursor.moveBack", "PUTFIELD completeTimeMillis"),
      "LostIntervalIsComplete"),
  BARRIER_IGNORES_UPLOADS(
      Rewrite.replaceResult(
          "engine.archive.ArchiveBarrier.recordProgress", "archivedIndex", Long.MAX_VALUE),
      "OneIdPerHold"),
  LOST_CALL_PAUSES_NO_KEY(
      Rewrite.skip("engine.call.LostCallPauses.pauseKey", "save"), "LostCallPausesItsKey"),
  KEPT_CALL_PAUSES_ITS_KEY(
      Rewrite.replaceResult("archive.restore.LostCalls.visitCalls", "isInCut", 0),
      "LostCallPausesItsKey"),
  ERASURE_KEEPS_EMITS(
      Rewrite.replaceResult("engine.admin.ErasurePass.findErasedKey", "contains", 0),
      "ErasedDataUnreadable"),
  RESTORE_REPEATS_NO_ERASURE(
      Rewrite.skip("engine.admin.RestoredErasures.applyToRows", "put"), "ErasedDataUnreadable"),
  ERASURE_TAKES_EMITS_OF_OTHER_KEYS(
      Rewrite.replaceResult("engine.admin.ErasurePass.findErasedKey", "contains", 1),
      "KeysRetained"),
  PURGE_TAKES_OTHER_KEY_TYPES(
      Rewrite.replaceResult("engine.admin.KeyTypePurge.deleteKeys", "equals", 1), "KeysRetained"),
  PURGE_KEEPS_STATE(
      Rewrite.skip("engine.admin.KeyTypePurge.deleteKey", "clear"), "DeletedKeysEmpty"),
  ERASURE_NEVER_ENDS(
      Rewrite.replaceResult("engine.admin.KeyErasures.startPass", "stopCalls", 0),
      "LifecycleCompletes"),
  BROADCAST_CREATES_DELETED_KEY(
      Rewrite.replaceResult(
          "engine.invocation.InvocationStarter.startWaitingInput", "isUnstartedBroadcast", 0),
      "BroadcastsExactlyOnce"),
  BROADCAST_OMITS_KEYS(
      Rewrite.skip("engine.listing.Broadcasts.appendEvents", "appendUnqueuedInput"),
      "BroadcastsExactlyOnce"),
  LISTING_OMITS_PARTITION(
      Rewrite.addToResult("client.KeyScanMerge.addRanges", "max", 1L << 60), "ListingsComplete"),
  EXPIRY_IGNORES_TIMEOUT(
      Rewrite.replaceResult("engine.invocation.IdleExpiry.updateKey", "millis", 1_000L),
      "ExpiryNeverEarly"),
  KEYS_NEVER_EXPIRE(
      Rewrite.replaceResult("engine.invocation.IdleExpiry.updateKey", "isUnused", 0),
      "IdleKeysExpire"),
  OPEN_BLOCKS_NOT_COUNTED(
      Rewrite.replaceResult(
          "engine.journal.Journal.getOpenEntryBytes", "GETFIELD reservedBytes", 0L),
      "NoFatalError"),

  SETTLED_RESULTS_NOT_PAGED(
      Rewrite.replaceResult(
          "engine.input.ProducerTable.deleteSettledResults", "pageRowCount", Integer.MAX_VALUE),
      "NoFatalError"),

  JOURNAL_OMITS_VALUES(
      Rewrite.replaceResult("engine.invocation.KeyDataDifference.compareValues", "equals", 1),
      "SerialKeyHistory"),
  BACKOFF_NEVER_ENDS(Rewrite.skip("engine.scheduler.RunnableKeys.endBackoffs", "add"), "Progress");

  final Rewrite rewrite;
  final String[] expectedCheckers;

  Mutation(Rewrite rewrite, String... expectedCheckers) {
    this.rewrite = rewrite;
    this.expectedCheckers = expectedCheckers;
  }
}
