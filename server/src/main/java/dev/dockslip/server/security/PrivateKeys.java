package dev.dockslip.server.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.jspecify.annotations.Nullable;

/** Reads EC and RSA private keys. */
final class PrivateKeys {
  private PrivateKeys() {}

  /**
   * Reads the unencrypted PEM key of {@code certificate}.
   *
   * @throws IllegalArgumentException if {@code file} holds no key, or that of another certificate
   */
  static PrivateKey readKey(Path file, X509Certificate certificate) throws IOException {
    try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
      PrivateKeyInfo encodedKey =
          switch (readKeyObject(parser)) {
            case PrivateKeyInfo pkcs8Key -> pkcs8Key;
            case PEMKeyPair pair -> pair.getPrivateKeyInfo();
            case null, default ->
                throw new IllegalArgumentException(file + " holds no unencrypted private key");
          };
      PrivateKey key =
          new JcaPEMKeyConverter()
              .setAlgorithmMapping(X9ObjectIdentifiers.id_ecPublicKey, "EC")
              .getPrivateKey(encodedKey);
      if (!isPair(key, certificate.getPublicKey())) {
        throw new IllegalArgumentException(file + " is not the key of the certificate");
      }
      return key;
    } catch (GeneralSecurityException exception) {
      throw new IllegalArgumentException(
          file + " is not an EC or RSA key of the certificate: " + exception, exception);
    }
  }

  /** Skips what may precede a key, such as the parameters that {@code openssl ecparam} writes. */
  private static @Nullable Object readKeyObject(PEMParser parser) throws IOException {
    Object object;
    do {
      object = parser.readObject();
    } while (object != null && !(object instanceof PrivateKeyInfo || object instanceof PEMKeyPair));
    return object;
  }

  private static boolean isPair(PrivateKey privateKey, PublicKey publicKey)
      throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(
            publicKey.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA");
    signature.initSign(privateKey);
    byte[] signed = signature.sign();
    signature.initVerify(publicKey);
    return signature.verify(signed);
  }
}
