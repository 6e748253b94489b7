package dev.dockslip.client.netty;

import dev.dockslip.protocol.transport.Connection;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.function.ToIntFunction;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The TLS setup of a {@link NettyNetwork}. Netty uses BoringSSL if {@code
 * netty-tcnative-boringssl-static} is on the class path, and the JDK's provider otherwise.
 *
 * @param connectContext for the connections that the network opens
 * @param acceptContext for those that it accepts; null if it does not listen
 * @param nodeIdReader returns the node id of the other side's certificate, or throws {@link
 *     IllegalArgumentException} to refuse the connection
 */
public record TlsContexts(
    SslContext connectContext,
    @Nullable SslContext acceptContext,
    ToIntFunction<X509Certificate> nodeIdReader) {
  public static final String PROTOCOL = "TLSv1.3";

  /** Returns the contexts of a client, which has no certificate of its own. */
  public static TlsContexts createForClient(Path caCertificateFile) {
    return createForClient(readCertificates(caCertificateFile));
  }

  /** Returns the contexts of a client that trusts only {@code authorities}. */
  public static TlsContexts createForClient(List<X509Certificate> authorities) {
    try {
      return new TlsContexts(
          createConnectBuilder(authorities).build(), null, certificate -> Connection.UNCERTIFIED);
    } catch (SSLException exception) {
      throw new IllegalStateException("cannot set up TLS: " + exception, exception);
    }
  }

  /** Returns a builder that trusts only {@code authorities}, and verifies the host name. */
  public static SslContextBuilder createConnectBuilder(List<X509Certificate> authorities) {
    return SslContextBuilder.forClient()
        .protocols(PROTOCOL)
        .trustManager(authorities)
        .endpointIdentificationAlgorithm("HTTPS");
  }

  /**
   * Reads a PEM file.
   *
   * @throws IllegalArgumentException if it is unreadable or holds no certificate
   */
  public static List<X509Certificate> readCertificates(Path file) {
    Collection<? extends Certificate> certificates;
    try (InputStream input = Files.newInputStream(file)) {
      certificates = CertificateFactory.getInstance("X.509").generateCertificates(input);
    } catch (IOException | CertificateException exception) {
      throw new IllegalArgumentException(
          "cannot read certificates from " + file + ": " + exception, exception);
    }
    if (certificates.isEmpty()) {
      throw new IllegalArgumentException(file + " holds no certificate");
    }
    return certificates.stream().map(X509Certificate.class::cast).toList();
  }
}
