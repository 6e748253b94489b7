package dev.dockslip.server.security;

import dev.dockslip.client.netty.TlsContexts;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** Issues the ECDSA P-256 certificates of one cluster. */
public final class CertificateAuthority {
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(3650);

  /** The longest that Apple's systems accept for a server. */
  private static final Duration NODE_VALIDITY = Duration.ofDays(824);

  /** A certificate starts to be valid this long before it is issued. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofDays(1);

  private static final int SERIAL_NUMBER_BITS = 127;

  /** A certificate with its private key. */
  public record CertifiedKey(X509Certificate certificate, PrivateKey privateKey) {
    public String formatCertificate() {
      try {
        return formatPem("CERTIFICATE", certificate.getEncoded());
      } catch (CertificateException exception) {
        throw new IllegalStateException(exception);
      }
    }

    public String formatPrivateKey() {
      return formatPem("PRIVATE KEY", privateKey.getEncoded());
    }
  }

  private final CertifiedKey root;

  private CertificateAuthority(CertifiedKey root) {
    this.root = root;
  }

  /** Creates a self-signed authority. */
  public static CertificateAuthority create(UUID clusterId) throws IOException {
    X500Name name = new X500Name("CN=Dockslip cluster " + clusterId);
    try {
      KeyPair keys = generateKeys();
      X509v3CertificateBuilder builder =
          createBuilder(name, name, keys.getPublic(), AUTHORITY_VALIDITY)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      return new CertificateAuthority(
          new CertifiedKey(signCertificate(builder, keys.getPrivate()), keys.getPrivate()));
    } catch (GeneralSecurityException | OperatorCreationException exception) {
      throw new IllegalStateException(
          "cannot create a certificate authority: " + exception, exception);
    }
  }

  /** Reads an authority from the PEM forms of {@link #getRoot}. */
  public static CertificateAuthority load(Path certificateFile, Path keyFile) throws IOException {
    X509Certificate certificate = TlsContexts.readCertificates(certificateFile).getFirst();
    return new CertificateAuthority(
        new CertifiedKey(certificate, PrivateKeys.readKey(keyFile, certificate)));
  }

  public CertifiedKey getRoot() {
    return root;
  }

  /** Issues a certificate with a new key, valid for {@code hosts} (names or IP addresses). */
  public CertifiedKey issueCertificate(NodeIdentity identity, Collection<String> hosts)
      throws IOException {
    GeneralName[] names =
        Stream.concat(
                Stream.of(new GeneralName(GeneralName.uniformResourceIdentifier, identity.toUri())),
                hosts.stream().map(CertificateAuthority::toGeneralName))
            .distinct()
            .toArray(GeneralName[]::new);
    try {
      KeyPair keys = generateKeys();
      X509v3CertificateBuilder builder =
          createBuilder(
                  X500Name.getInstance(root.certificate().getSubjectX500Principal().getEncoded()),
                  new X500Name("CN=Dockslip node " + identity.nodeId()),
                  keys.getPublic(),
                  NODE_VALIDITY)
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(root.certificate().getPublicKey()))
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(
                  Extension.extendedKeyUsage,
                  false,
                  new ExtendedKeyUsage(
                      new KeyPurposeId[] {
                        KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                      }))
              .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
      return new CertifiedKey(signCertificate(builder, root.privateKey()), keys.getPrivate());
    } catch (GeneralSecurityException | OperatorCreationException exception) {
      throw new IllegalStateException("cannot certify " + identity + ": " + exception, exception);
    }
  }

  /** Returns the names and IP addresses for which {@code certificate} is valid. */
  public static List<String> listHosts(X509Certificate certificate) {
    Collection<List<?>> names;
    try {
      names = certificate.getSubjectAlternativeNames();
    } catch (CertificateException exception) {
      throw new IllegalArgumentException(
          "cannot read the host names of " + certificate.getSubjectX500Principal(), exception);
    }
    return Stream.ofNullable(names)
        .flatMap(Collection::stream)
        .filter(
            name ->
                List.of(GeneralName.dNSName, GeneralName.iPAddress)
                    .contains((Integer) name.getFirst()))
        .map(name -> (String) name.get(1))
        .toList();
  }

  private static GeneralName toGeneralName(String host) {
    String name = host.replaceAll("^\\[|]$", "");
    boolean isAddress = NetUtil.isValidIpV4Address(name) || NetUtil.isValidIpV6Address(name);
    return new GeneralName(isAddress ? GeneralName.iPAddress : GeneralName.dNSName, name);
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  @SuppressWarnings("JavaUtilDate")
  private static X509v3CertificateBuilder createBuilder(
      X500Name issuer, X500Name subject, PublicKey key, Duration validity)
      throws IOException, GeneralSecurityException {
    Instant start = Instant.now().minus(CLOCK_TOLERANCE);
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(SERIAL_NUMBER_BITS, new SecureRandom()),
            Date.from(start),
            Date.from(start.plus(validity)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static X509Certificate signCertificate(X509v3CertificateBuilder builder, PrivateKey key)
      throws CertificateException, OperatorCreationException {
    return new JcaX509CertificateConverter()
        .getCertificate(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
  }

  private static String formatPem(String type, byte[] content) {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, content));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return text.toString();
  }
}
