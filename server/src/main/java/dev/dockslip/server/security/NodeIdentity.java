package dev.dockslip.server.security;

import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.asn1.x509.GeneralName;

/** What a node's certificate attests, as the subject alternative name {@link #toUri}. */
public record NodeIdentity(UUID clusterId, int nodeId) {
  private static final Pattern URI_FORMAT =
      Pattern.compile("dockslip://([-0-9a-f]{36})/node/([1-9][0-9]{0,8})");

  /**
   * Returns the identity in {@code certificate}.
   *
   * @throws IllegalArgumentException if it has none
   */
  static NodeIdentity fromCertificate(X509Certificate certificate) {
    Collection<List<?>> names;
    try {
      names = Objects.requireNonNullElse(certificate.getSubjectAlternativeNames(), List.of());
    } catch (CertificateParsingException exception) {
      throw new IllegalArgumentException("the certificate is malformed: " + exception, exception);
    }
    return names.stream()
        .filter(name -> name.getFirst().equals(GeneralName.uniformResourceIdentifier))
        .map(name -> URI_FORMAT.matcher(String.valueOf(name.get(1))))
        .filter(Matcher::matches)
        .map(uri -> new NodeIdentity(UUID.fromString(uri.group(1)), Integer.parseInt(uri.group(2))))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "the certificate has no subject alternative name dockslip://CLUSTER_ID/node/NODE_ID"));
  }

  String toUri() {
    return "dockslip://" + clusterId + "/node/" + nodeId;
  }

  @Override
  public String toString() {
    return "node " + nodeId + " of cluster " + clusterId;
  }
}
