package dev.dockslip.server.security;

import dev.dockslip.client.netty.NettyEventLoop;
import dev.dockslip.client.netty.NettyNetwork;
import dev.dockslip.client.netty.TlsContexts;
import dev.dockslip.protocol.transport.ConnectionListener;
import dev.dockslip.server.config.ConfigurationException;
import dev.dockslip.server.http.Authorizer;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The TLS contexts and the authorization of a secured node's three listeners. */
final class TlsSecurity implements NodeSecurity {
  private static final Logger LOGGER = LoggerFactory.getLogger(TlsSecurity.class);
  private static final Duration EXPIRY_WARNING_PERIOD = Duration.ofDays(60);

  private final SecuritySettings settings;
  private final NodeIdentity identity;
  private final List<X509Certificate> authorities;
  private final List<X509Certificate> chain;
  private final PrivateKey key;

  /**
   * Reads the files of {@code settings}.
   *
   * @throws ConfigurationException if they do not make a valid certificate of {@code identity}
   */
  TlsSecurity(SecuritySettings settings, NodeIdentity identity) {
    this.settings = settings;
    this.identity = identity;
    authorities =
        useFile(
            "security.ca-certificate", settings.caCertificateFile(), TlsContexts::readCertificates);
    chain = useFile("security.certificate", settings.certificateFile(), this::readValidChain);
    key = useFile("security.key", settings.keyFile(), this::readKey);
  }

  @Override
  public NettyNetwork createPeerNetwork(NettyEventLoop eventLoop) throws SSLException {
    return createNetwork(eventLoop, ClientAuth.REQUIRE);
  }

  @Override
  public NettyNetwork createClientNetwork(NettyEventLoop eventLoop) throws SSLException {
    return createNetwork(eventLoop, ClientAuth.OPTIONAL);
  }

  @Override
  public NettyNetwork createHttpNetwork(NettyEventLoop eventLoop) throws SSLException {
    return createNetwork(eventLoop, ClientAuth.NONE);
  }

  @Override
  public ConnectionListener authorizeClients(ConnectionListener node) {
    return new ClientAuthorizer(settings.tokens(), node);
  }

  @Override
  public Authorizer createHttpAuthorizer() {
    return new BearerAuthorizer(settings.tokens());
  }

  private NettyNetwork createNetwork(NettyEventLoop eventLoop, ClientAuth clientAuth)
      throws SSLException {
    SslContext connectContext =
        TlsContexts.createConnectBuilder(authorities).keyManager(key, chain).build();
    SslContext acceptContext =
        SslContextBuilder.forServer(key, chain)
            .protocols(TlsContexts.PROTOCOL)
            .trustManager(authorities)
            .clientAuth(clientAuth)
            .build();
    return new NettyNetwork(
        eventLoop, new TlsContexts(connectContext, acceptContext, this::readPeerId));
  }

  /** Clusters may share an authority, so its signature alone does not make a peer. */
  private int readPeerId(X509Certificate certificate) {
    NodeIdentity peer = NodeIdentity.fromCertificate(certificate);
    if (!peer.clusterId().equals(identity.clusterId())) {
      throw new IllegalArgumentException(
          "the certificate is that of %s; expected cluster %s"
              .formatted(peer, identity.clusterId()));
    }
    return peer.nodeId();
  }

  @SuppressWarnings("JavaUtilDate")
  private List<X509Certificate> readValidChain(Path file) throws GeneralSecurityException {
    List<X509Certificate> certificates = TlsContexts.readCertificates(file);
    NodeIdentity certified = NodeIdentity.fromCertificate(certificates.getFirst());
    if (!certified.equals(identity)) {
      throw new IllegalArgumentException(
          "the certificate is that of %s; expected %s".formatted(certified, identity));
    }
    PKIXParameters parameters =
        new PKIXParameters(
            authorities.stream()
                .map(authority -> new TrustAnchor(authority, null))
                .collect(Collectors.toSet()));
    parameters.setRevocationEnabled(false);
    CertPathValidator.getInstance("PKIX")
        .validate(
            CertificateFactory.getInstance("X.509").generateCertPath(certificates), parameters);
    Instant expiry = certificates.getFirst().getNotAfter().toInstant();
    if (expiry.isBefore(Instant.now().plus(EXPIRY_WARNING_PERIOD))) {
      LOGGER.warn("The certificate {} expires at {}", file, expiry);
    }
    return certificates;
  }

  private PrivateKey readKey(Path keyFile) throws IOException {
    if (Files.getPosixFilePermissions(keyFile).contains(PosixFilePermission.OTHERS_READ)) {
      throw new IllegalArgumentException("every user can read the file; expected mode 600 or 640");
    }
    return PrivateKeys.readKey(keyFile, chain.getFirst());
  }

  private interface FileParser<T> {
    T parseFile(Path file) throws IOException, GeneralSecurityException;
  }

  private static <T> T useFile(String settingName, Path file, FileParser<T> parser) {
    try {
      return parser.parseFile(file);
    } catch (IOException | GeneralSecurityException | IllegalArgumentException exception) {
      Object problem =
          exception instanceof IllegalArgumentException ? exception.getMessage() : exception;
      throw new ConfigurationException(
          "setting %s = %s: %s".formatted(settingName, file, problem), exception);
    }
  }
}
