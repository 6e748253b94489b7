package dev.dockslip.server.security;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the signatures of a node's files only after a change, because that takes milliseconds.
 */
final class CertificateReader {
  /** All that the result depends on, apart from the time. */
  private record FileState(List<ByteBuffer> contents, Set<PosixFilePermission> keyPermissions) {}

  private record CachedResult(FileState state, NodeCertificates certificates) {}

  private final NodeIdentity identity;
  private @Nullable CachedResult cachedResult;

  CertificateReader(NodeIdentity identity) {
    this.identity = identity;
  }

  /** Returns or throws what {@link NodeCertificates#readFiles} does. */
  NodeCertificates readFiles(SecuritySettings settings) {
    FileState state = readState(settings);
    if (cachedResult != null
        && cachedResult.state().equals(state)
        && cachedResult.certificates().chain().stream().allMatch(CertificateReader::isValidNow)) {
      return cachedResult.certificates();
    }
    NodeCertificates certificates = NodeCertificates.readFiles(settings, identity);
    // Otherwise a file has changed while it was parsed.
    if (state != null && state.equals(readState(settings))) {
      cachedResult = new CachedResult(state, certificates);
    }
    return certificates;
  }

  /** Returns null if a file cannot be read, which the parser then reports. */
  private static @Nullable FileState readState(SecuritySettings settings) {
    try {
      List<ByteBuffer> contents = new ArrayList<>();
      for (Path file :
          List.of(settings.caCertificateFile(), settings.certificateFile(), settings.keyFile())) {
        contents.add(ByteBuffer.wrap(Files.readAllBytes(file)));
      }
      return new FileState(contents, Files.getPosixFilePermissions(settings.keyFile()));
    } catch (IOException _) {
      return null;
    }
  }

  private static boolean isValidNow(X509Certificate certificate) {
    try {
      certificate.checkValidity();
      return true;
    } catch (CertificateException _) {
      return false;
    }
  }
}
