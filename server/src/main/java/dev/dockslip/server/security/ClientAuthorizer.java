package dev.dockslip.server.security;

import static java.util.Map.entry;

import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.message.TokenFrame;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.ConnectionListener;
import dev.dockslip.server.http.Role;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stands between a secured node and its clients. A connection starts with a token, and each of its
 * requests needs a role. A node of the cluster, which forwards HTTP requests that it has authorized
 * itself, presents its certificate instead.
 */
final class ClientAuthorizer implements ConnectionListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientAuthorizer.class);

  /** Has every request type. A frame of any other type requires {@link Role#ADMIN}. */
  static final Map<Class<? extends Request>, Role> REQUIRED_ROLES =
      Map.ofEntries(
          entry(Request.Ping.class, Role.PUBLIC),
          entry(Request.GetWriteSchedule.class, Role.PUBLIC),
          entry(Request.GetMetadata.class, Role.PUBLIC),
          entry(Request.OpenProducer.class, Role.PRODUCE),
          entry(Request.OpenNamedProducer.class, Role.PRODUCE),
          entry(Request.GetLastPosition.class, Role.PRODUCE),
          entry(Request.RegisterClient.class, Role.PRODUCE),
          entry(Request.RegisterInputs.class, Role.PRODUCE),
          entry(Request.ReportInputs.class, Role.PRODUCE),
          entry(Request.Produce.class, Role.PRODUCE),
          entry(Request.ListStoredOutcomes.class, Role.PRODUCE),
          entry(Request.ListUsedPositions.class, Role.PRODUCE),
          entry(Request.CompareInputs.class, Role.PRODUCE),
          entry(Request.SubmitEvent.class, Role.PRODUCE),
          entry(Request.WatchPreviews.class, Role.CONSUME),
          entry(Request.ReadKey.class, Role.CONSUME),
          entry(Request.ReadMapEntries.class, Role.CONSUME),
          entry(Request.ListMapNames.class, Role.CONSUME),
          entry(Request.ListKeyDeadLetters.class, Role.CONSUME),
          entry(Request.ListFailures.class, Role.CONSUME),
          entry(Request.ListOpenCalls.class, Role.CONSUME),
          entry(Request.GetPartitionStatus.class, Role.CONSUME),
          entry(Request.GetNodeStatus.class, Role.CONSUME),
          entry(Request.GetFullPlacement.class, Role.CONSUME),
          entry(Request.GetServices.class, Role.CONSUME),
          entry(Request.GetApplicationStatus.class, Role.CONSUME),
          entry(Request.SetDeployment.class, Role.ADMIN),
          entry(Request.UploadBundle.class, Role.ADMIN),
          entry(Request.CheckVersion.class, Role.ADMIN),
          entry(Request.ReadJournal.class, Role.CONSUME),
          entry(Request.ListRecentKeys.class, Role.CONSUME),
          entry(Request.ScanKeys.class, Role.CONSUME),
          entry(Request.JoinSubscription.class, Role.CONSUME),
          entry(Request.Claim.class, Role.CONSUME),
          entry(Request.ConditionalClaim.class, Role.CONSUME),
          entry(Request.Fetch.class, Role.CONSUME),
          entry(Request.PeekEmits.class, Role.CONSUME),
          entry(Request.Acknowledge.class, Role.CONSUME),
          entry(Request.DeleteSubscription.class, Role.ADMIN),
          entry(Request.ControlKey.class, Role.ADMIN),
          entry(Request.PurgeInbox.class, Role.ADMIN),
          entry(Request.DiscardDeadLetters.class, Role.ADMIN),
          entry(Request.DiscardEmits.class, Role.ADMIN),
          entry(Request.PurgeKeyType.class, Role.ADMIN),
          entry(Request.Broadcast.class, Role.ADMIN),
          entry(Request.EraseKey.class, Role.ADMIN),
          entry(Request.StopCall.class, Role.ADMIN),
          entry(Request.ResolveCall.class, Role.ADMIN),
          entry(Request.Recover.class, Role.ADMIN),
          entry(Request.GetLoss.class, Role.ADMIN),
          entry(Request.GetLostCallSearch.class, Role.ADMIN),
          entry(Request.GetAncestorOutboxes.class, Role.ADMIN),
          entry(Request.SkipArchiveCheck.class, Role.ADMIN),
          entry(Request.EnableCalls.class, Role.ADMIN),
          entry(Request.SplitPartition.class, Role.ADMIN),
          entry(Request.ChangeMemberState.class, Role.ADMIN));

  private final Supplier<TokenTable> tokens;
  private final ConnectionListener node;
  private final Map<Connection, TokenTable.Entry> tokensByConnection = new HashMap<>();

  ClientAuthorizer(Supplier<TokenTable> tokens, ConnectionListener node) {
    this.tokens = tokens;
    this.node = node;
  }

  @Override
  public void onFrame(Connection connection, byte[] frame) {
    if (connection.getCertifiedNodeId() != Connection.UNCERTIFIED) {
      node.onFrame(connection, frame);
      return;
    }
    TokenTable.Entry token = tokensByConnection.get(connection);
    if (token == null) {
      authenticateConnection(connection, frame);
    } else {
      authorizeRequest(connection, token, frame);
    }
  }

  @Override
  public void onPartialFrame(Connection connection) {
    node.onPartialFrame(connection);
  }

  @Override
  public void onClose(Connection connection) {
    tokensByConnection.remove(connection);
    node.onClose(connection);
  }

  /**
   * Closes the connections whose token was removed or has other roles. That also ends what they
   * watch.
   */
  void recheckConnections() {
    TokenTable table = tokens.get();
    Map.copyOf(tokensByConnection)
        .forEach(
            (connection, token) -> {
              TokenTable.Entry current = table.findEntryByHash(token.sha256());
              if (current == null) {
                closeWithFailure(
                    connection,
                    ErrorCode.UNAUTHENTICATED,
                    "token '" + token.name() + "' was revoked");
              } else if (!current.roles().equals(token.roles())) {
                connection.close();
              }
            });
  }

  private void authenticateConnection(Connection connection, byte[] frame) {
    TokenTable.Entry token;
    try {
      token = tokens.get().findEntry(TokenFrame.decode(frame));
    } catch (MalformedDataException _) {
      closeWithFailure(connection, ErrorCode.UNAUTHENTICATED, "the first frame holds no token");
      return;
    }
    if (token == null) {
      closeWithFailure(connection, ErrorCode.UNAUTHENTICATED, "the token is unknown");
    } else {
      tokensByConnection.put(connection, token);
    }
  }

  private void authorizeRequest(Connection connection, TokenTable.Entry token, byte[] frame) {
    FrameCodec.Header header;
    try {
      header = FrameCodec.decodeHeader(frame);
    } catch (MalformedDataException exception) {
      LOGGER.info("Refusing the {}: {}", connection, exception.getMessage());
      connection.send(FrameCodec.encodeRefusal(frame, exception));
      connection.close();
      return;
    }
    Role role = REQUIRED_ROLES.getOrDefault(header.type(), Role.ADMIN);
    if (token.hasRole(role)) {
      node.onFrame(connection, frame);
    } else if (connection.isWritable()) {
      String message = token.describeMissingRole(header.type().getSimpleName(), role);

      sendFailure(connection, header.requestId(), ErrorCode.FORBIDDEN, message);
    } else {
      connection.close();
    }
  }

  private static void closeWithFailure(Connection connection, ErrorCode code, String message) {
    LOGGER.info("Refusing the {}: {}", connection, message);
    sendFailure(connection, Frame.NOTIFICATION_ID, code, message);
    connection.close();
  }

  private static void sendFailure(
      Connection connection, long requestId, ErrorCode code, String message) {
    connection.send(FrameCodec.encode(new Frame(requestId, new Response.Failure(code, message))));
  }
}
