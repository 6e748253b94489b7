package dev.dockslip.server.security;

import static java.util.Objects.requireNonNull;

import dev.dockslip.client.netty.NettyEventLoop;
import dev.dockslip.client.netty.NettyNetwork;
import dev.dockslip.client.netty.TlsContexts;
import dev.dockslip.protocol.transport.ConnectionListener;
import dev.dockslip.server.config.ConfigurationException;
import dev.dockslip.server.http.Authorizer;
import io.netty.handler.ssl.ClientAuth;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The TLS contexts and the authorization of a secured node's three listeners. */
final class TlsSecurity implements NodeSecurity {
  private static final Logger LOGGER = LoggerFactory.getLogger(TlsSecurity.class);
  private static final Duration EXPIRY_WARNING_PERIOD = Duration.ofDays(60);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** These reload separately, so that an invalid certificate does not delay a revocation. */
  private final ReloadableValue<SecuritySettings> settings;

  private final ReloadableValue<NodeCertificates> certificates;
  private final List<Runnable> tokenListeners = new CopyOnWriteArrayList<>();
  private volatile TokenTable tokens;
  private volatile Map<ClientAuth, TlsContexts> contexts = Map.of();

  /**
   * Reads the files of {@code initialSettings}.
   *
   * @throws ConfigurationException if they do not make a valid certificate of {@code identity}
   */
  TlsSecurity(
      SecuritySettings initialSettings,
      Supplier<SecuritySettings> settingsReader,
      NodeIdentity identity) {
    tokens = initialSettings.tokens();
    settings = new ReloadableValue<>("tokens", initialSettings, settingsReader, this::applyTokens);
    CertificateReader reader = new CertificateReader(identity);
    certificates =
        new ReloadableValue<>(
            "certificates",
            reader.readFiles(initialSettings),
            () -> reader.readFiles(settings.getValue()),
            this::applyCertificates);
    applyCertificates(certificates.getValue());
  }

  @Override
  public NettyNetwork createPeerNetwork(NettyEventLoop eventLoop) {
    return createNetwork(eventLoop, ClientAuth.REQUIRE);
  }

  @Override
  public NettyNetwork createClientNetwork(NettyEventLoop eventLoop) {
    return createNetwork(eventLoop, ClientAuth.OPTIONAL);
  }

  @Override
  public NettyNetwork createHttpNetwork(NettyEventLoop eventLoop) {
    return createNetwork(eventLoop, ClientAuth.NONE);
  }

  @Override
  public ConnectionListener authorizeClients(ConnectionListener node, NettyEventLoop eventLoop) {
    ClientAuthorizer authorizer = new ClientAuthorizer(() -> tokens, node);
    tokenListeners.add(() -> eventLoop.execute(authorizer::recheckConnections));
    return authorizer;
  }

  @Override
  public Authorizer createHttpAuthorizer() {
    return new BearerAuthorizer(() -> tokens);
  }

  @Override
  public void startReloading(
      Executor executor, NettyEventLoop eventLoop, Consumer<Boolean> expiryListener) {
    eventLoop.execute(() -> schedulePoll(executor, eventLoop, expiryListener));
  }

  @Override
  public Instant getCertificateExpiryTime() {
    return certificates.getValue().getExpiryTime();
  }

  @Override
  public boolean hasReloadFailed() {
    return settings.getFailure() != null || certificates.getFailure() != null;
  }

  /** Polls, because a watch misses network file systems and the replacement of a parent's link. */
  private void schedulePoll(
      Executor executor, NettyEventLoop eventLoop, Consumer<Boolean> expiryListener) {
    eventLoop.schedule(
        POLL_INTERVAL.toNanos(),
        () ->
            executor.execute(
                () -> {
                  settings.pollFiles();
                  certificates.pollFiles();
                  boolean isExpired =
                      certificates.getValue().getChainExpiryTime().isBefore(Instant.now());
                  eventLoop.execute(
                      () -> {
                        expiryListener.accept(isExpired);
                        schedulePoll(executor, eventLoop, expiryListener);
                      });
                }));
  }

  private void applyTokens(SecuritySettings newSettings) {
    tokens = newSettings.tokens();
    tokenListeners.forEach(Runnable::run);
  }

  private void applyCertificates(NodeCertificates newCertificates) {
    contexts = newCertificates.createContexts();
    Instant expiryTime = newCertificates.getExpiryTime();
    if (expiryTime.isBefore(Instant.now().plus(EXPIRY_WARNING_PERIOD))) {
      LOGGER.warn(
          "The certificate {} or one of its issuers expires at {}",
          settings.getValue().certificateFile(),
          expiryTime);
    }
  }

  private NettyNetwork createNetwork(NettyEventLoop eventLoop, ClientAuth clientAuth) {
    return new NettyNetwork(eventLoop, () -> requireNonNull(contexts.get(clientAuth)));
  }
}
