package dev.dockslip.server.security;

import dev.dockslip.client.netty.TlsContexts;
import dev.dockslip.server.config.ConfigurationException;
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
import java.time.Instant;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import javax.net.ssl.SSLException;

/** The validated contents of a node's three PEM files. */
record NodeCertificates(
    NodeIdentity identity,
    List<X509Certificate> authorities,
    List<X509Certificate> chain,
    PrivateKey key,
    Instant authorityExpiryTime) {

  /**
   * Reads the files of {@code settings}.
   *
   * @throws ConfigurationException if they do not make a valid certificate of {@code identity}
   */
  static NodeCertificates readFiles(SecuritySettings settings, NodeIdentity identity) {
    List<X509Certificate> authorities =
        useFile(
            "security.ca-certificate", settings.caCertificateFile(), TlsContexts::readCertificates);
    List<X509Certificate> chain =
        useFile(
            "security.certificate",
            settings.certificateFile(),
            file -> readValidChain(file, authorities, identity));
    PrivateKey key =
        useFile("security.key", settings.keyFile(), file -> readKey(file, chain.getFirst()));
    return new NodeCertificates(
        identity, authorities, chain, key, findAuthorityExpiryTime(authorities, chain.getLast()));
  }

  /** Includes the authority, whose validity OpenSSL checks and Java does not. */
  Instant getExpiryTime() {
    return Collections.min(List.of(getChainExpiryTime(), authorityExpiryTime));
  }

  /** Returns the time from which no client or peer accepts this node. */
  Instant getChainExpiryTime() {
    return Collections.min(chain.stream().map(NodeCertificates::getNotAfter).toList());
  }

  /** Returns the contexts for each way of asking an accepted connection for a certificate. */
  Map<ClientAuth, TlsContexts> createContexts() {
    Map<ClientAuth, TlsContexts> contexts = new EnumMap<>(ClientAuth.class);
    try {
      SslContext connectContext =
          TlsContexts.createConnectBuilder(authorities).keyManager(key, chain).build();
      for (ClientAuth clientAuth : ClientAuth.values()) {
        SslContext acceptContext =
            SslContextBuilder.forServer(key, chain)
                .protocols(TlsContexts.PROTOCOL)
                .trustManager(authorities)
                .clientAuth(clientAuth)
                .build();
        contexts.put(clientAuth, new TlsContexts(connectContext, acceptContext, this::readPeerId));
      }
    } catch (SSLException exception) {
      throw new ConfigurationException(
          "settings security.certificate and security.key: cannot set up TLS: " + exception,
          exception);
    }
    return contexts;
  }

  /** Omits the key. */
  @Override
  public String toString() {
    return "the certificates of " + identity;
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

  /** During a rotation, the file also has other authorities, or an earlier copy of this one. */
  private static Instant findAuthorityExpiryTime(
      List<X509Certificate> authorities, X509Certificate issued) {
    return Collections.max(
        authorities.stream()
            .filter(authority -> isSignedBy(issued, authority))
            .map(NodeCertificates::getNotAfter)
            .toList());
  }

  private static boolean isSignedBy(X509Certificate certificate, X509Certificate authority) {
    try {
      certificate.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  @SuppressWarnings("JavaUtilDate")
  private static Instant getNotAfter(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant();
  }

  private static List<X509Certificate> readValidChain(
      Path file, List<X509Certificate> authorities, NodeIdentity identity)
      throws GeneralSecurityException {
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
    return certificates;
  }

  private static PrivateKey readKey(Path keyFile, X509Certificate certificate) throws IOException {
    if (Files.getPosixFilePermissions(keyFile).contains(PosixFilePermission.OTHERS_READ)) {
      throw new IllegalArgumentException("every user can read the file; expected mode 600 or 640");
    }
    return PrivateKeys.readKey(keyFile, certificate);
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
