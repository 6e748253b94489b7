package dev.dockslip.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.server.config.ConfigurationException;
import dev.dockslip.server.security.CertificateAuthority.CertifiedKey;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateExpiredException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsSecurityTest {
  private static final NodeIdentity IDENTITY = new NodeIdentity(new UUID(1, 2), 1);

  @TempDir Path directory;

  @Test
  void certificateIsAcceptedUntilItExpires() throws Exception {
    SecuritySettings settings = writeFiles(Instant.now().plus(Duration.ofHours(1)));

    assertThatNoException().isThrownBy(() -> NodeCertificates.readFiles(settings, IDENTITY));
  }

  @Test
  void keyMayFollowTheParametersOfItsCurve() throws Exception {
    SecuritySettings settings = writeFiles(Instant.now().plus(Duration.ofHours(1)));
    Files.writeString(
        settings.keyFile(),
        "-----BEGIN EC PARAMETERS-----\nBggqhkjOPQMBBw==\n-----END EC PARAMETERS-----\n"
            + Files.readString(settings.keyFile()));

    assertThatNoException().isThrownBy(() -> NodeCertificates.readFiles(settings, IDENTITY));
  }

  @Test
  void expiredCertificateIsRefused() throws Exception {
    SecuritySettings settings = writeFiles(Instant.now().minus(Duration.ofHours(1)));

    assertThatThrownBy(() -> NodeCertificates.readFiles(settings, IDENTITY))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("security.certificate = " + settings.certificateFile())
        .hasRootCauseInstanceOf(CertificateExpiredException.class);
  }

  @Test
  void expiryTimeIsThatOfTheAuthorityIfThatIsEarlier() throws Exception {
    SecuritySettings settings = writeFiles(Instant.now().plus(Duration.ofDays(20 * 365)));

    assertThat(NodeCertificates.readFiles(settings, IDENTITY).getExpiryTime())
        .isBefore(Instant.now().plus(Duration.ofDays(11 * 365)));
  }

  @Test
  void filesAreParsedAgainOnlyAfterAChange() throws Exception {
    CertificateReader reader = new CertificateReader(IDENTITY);
    SecuritySettings settings = writeFiles(Instant.now().plus(Duration.ofHours(1)));
    NodeCertificates first = reader.readFiles(settings);
    assertThat(reader.readFiles(settings)).isSameAs(first);

    writeFiles(Instant.now().plus(Duration.ofHours(2)));
    assertThat(reader.readFiles(settings).getExpiryTime()).isAfter(first.getExpiryTime());

    Files.setPosixFilePermissions(settings.keyFile(), PosixFilePermissions.fromString("rw-r--r--"));
    assertThatThrownBy(() -> reader.readFiles(settings))
        .hasMessageContaining("every user can read");
  }

  @Test
  void identityInADnsNameIsIgnored() throws Exception {
    CertifiedKey root = CertificateAuthority.create(IDENTITY.clusterId()).getRoot();
    X509Certificate issuer = root.certificate();
    var certificate =
        new JcaX509v3CertificateBuilder(
                issuer,
                issuer.getSerialNumber(),
                issuer.getNotBefore(),
                issuer.getNotAfter(),
                issuer.getSubjectX500Principal(),
                issuer.getPublicKey())
            .addExtension(
                Extension.subjectAlternativeName,
                false,
                new GeneralNames(new GeneralName(GeneralName.dNSName, IDENTITY.toUri())))
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(root.privateKey()));

    assertThatThrownBy(
            () ->
                NodeIdentity.fromCertificate(
                    new JcaX509CertificateConverter().getCertificate(certificate)))
        .hasMessageContaining("no subject alternative name");
  }

  private SecuritySettings writeFiles(Instant expiryTime) throws Exception {
    CertificateAuthority authority = CertificateAuthority.create(IDENTITY.clusterId());
    CertifiedKey root = authority.getRoot();
    CertifiedKey node =
        replaceExpiryTime(authority.issueCertificate(IDENTITY, List.of()), expiryTime, root);
    Path keyFile = Files.writeString(directory.resolve("node.key"), node.formatPrivateKey());
    return new SecuritySettings(
        Files.writeString(directory.resolve("ca.pem"), root.formatCertificate()),
        Files.writeString(directory.resolve("node.pem"), node.formatCertificate()),
        Files.setPosixFilePermissions(keyFile, PosixFilePermissions.fromString("rw-------")),
        new TokenTable(List.of()));
  }

  @SuppressWarnings("JavaUtilDate")
  static CertifiedKey replaceExpiryTime(CertifiedKey node, Instant expiryTime, CertifiedKey root)
      throws Exception {
    X509Certificate original = node.certificate();
    var certificate =
        new JcaX509v3CertificateBuilder(
                root.certificate(),
                original.getSerialNumber(),
                original.getNotBefore(),
                Date.from(expiryTime),
                original.getSubjectX500Principal(),
                original.getPublicKey())
            .copyAndAddExtension(Extension.subjectAlternativeName, false, original)
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(root.privateKey()));
    return new CertifiedKey(
        new JcaX509CertificateConverter().getCertificate(certificate), node.privateKey());
  }
}
