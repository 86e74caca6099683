package dev.braid.net;

import static java.util.stream.Collectors.toSet;

import io.netty.handler.ssl.OpenSsl;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertPathBuilder;
import java.security.cert.CertStore;
import java.security.cert.CollectionCertStoreParameters;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXCertPathBuilderResult;
import java.security.cert.TrustAnchor;
import java.security.cert.X509CertSelector;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Whom one end trusts, and who it is. */
public final class Credentials {
  private static final Map<String, String> SIGNATURES =
      Map.of("RSA", "SHA256withRSA", "EC", "SHA256withECDSA");
  private static final int MOST_CURVE_BITS = 384;
  private static final Comparator<X509Certificate> BY_END =
      Comparator.comparing(X509Certificate::getNotAfter);

  final List<X509Certificate> authorities;

  /** Its own certificate first. Empty, and the key null, for a client that has a token. */
  final List<X509Certificate> chain;

  final PrivateKey key;

  /** From the authorities' file alone, or from that, the certificate's and the key's. */
  Credentials(List<Pem> files) {
    authorities = files.get(0).certificates();
    chain = files.size() == 1 ? List.of() : files.get(1).certificates();
    key = chain.isEmpty() ? null : files.get(2).key();
    if (key != null && !isKeyOf(chain.get(0), key)) {
      throw new IllegalArgumentException(
          files.get(2) + " is not the key of the first certificate in " + files.get(1));
    }
    // BoringSSL verifies no signature of that curve, and says only that none is in common.
    if (key instanceof ECKey curved
        && curved.getParams().getOrder().bitLength() > MOST_CURVE_BITS
        && OpenSsl.isAvailable()) {
      throw new IllegalArgumentException(
          files.get(2) + " is on the curve P-521, which nodes do not take. Use P-256 or P-384");
    }
  }

  public static boolean isKeyOf(X509Certificate certificate, PrivateKey key) {
    String algorithm = certificate.getPublicKey().getAlgorithm();
    try {
      Signature signature = Signature.getInstance(SIGNATURES.getOrDefault(algorithm, algorithm));
      signature.initSign(key);
      signature.update(certificate.getSignature());
      byte[] signed = signature.sign();
      signature.initVerify(certificate.getPublicKey());
      signature.update(certificate.getSignature());
      return signature.verify(signed);
    } catch (GeneralSecurityException ofAnotherKind) {
      return false;
    }
  }

  /**
   * Of its own certificate and those that it needs. One that is also there renewed does not count.
   */
  X509Certificate firstToExpire() throws GeneralSecurityException {
    return pathOf(chain).stream().map(this::latestCopyOf).min(BY_END).orElseThrow();
  }

  private X509Certificate latestCopyOf(X509Certificate certificate) {
    return Stream.concat(chain.stream(), authorities.stream())
        .filter(it -> it.getSubjectX500Principal().equals(certificate.getSubjectX500Principal()))
        .filter(it -> it.getPublicKey().equals(certificate.getPublicKey()))
        .max(BY_END)
        .orElseThrow();
  }

  /** A path that is valid now, from the first of these certificates to an authority. */
  List<X509Certificate> pathOf(List<X509Certificate> shown) throws GeneralSecurityException {
    X509CertSelector first = new X509CertSelector();
    first.setCertificate(shown.get(0));
    var search =
        new PKIXBuilderParameters(
            authorities.stream().map(it -> new TrustAnchor(it, null)).collect(toSet()), first);
    search.setRevocationEnabled(false);
    search.addCertStore(
        CertStore.getInstance("Collection", new CollectionCertStoreParameters(shown)));
    var found = (PKIXCertPathBuilderResult) CertPathBuilder.getInstance("PKIX").build(search);
    List<X509Certificate> path = new ArrayList<>();
    found.getCertPath().getCertificates().forEach(it -> path.add((X509Certificate) it));
    path.add(found.getTrustAnchor().getTrustedCert());
    return path;
  }
}
