package dev.dockslip.client;

import dev.dockslip.client.netty.TlsContexts;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A client's file of certificate authorities, which a rotation replaces. Not thread-safe. */
final class AuthorityFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(AuthorityFile.class);

  private final Path file;
  private List<X509Certificate> authorities;
  private TlsContexts contexts;
  private boolean isInvalid;

  /**
   * Reads {@code file}.
   *
   * @throws IllegalArgumentException if it is unreadable or holds no certificate
   */
  AuthorityFile(Path file) {
    this.file = file;
    authorities = TlsContexts.readCertificates(file);
    contexts = TlsContexts.createForClient(authorities);
  }

  /** Reads the file again, and keeps the previous authorities while it is invalid. */
  TlsContexts loadContexts() {
    try {
      List<X509Certificate> newAuthorities = TlsContexts.readCertificates(file);
      if (!newAuthorities.equals(authorities)) {
        contexts = TlsContexts.createForClient(newAuthorities);
        authorities = newAuthorities;
      }
      isInvalid = false;
    } catch (IllegalArgumentException exception) {
      if (!isInvalid) {
        LOGGER.warn("Keeping the previous certificate authorities: {}", exception.getMessage());
      }
      isInvalid = true;
    }
    return contexts;
  }
}
