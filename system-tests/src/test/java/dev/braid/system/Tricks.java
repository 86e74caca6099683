package dev.braid.system;

import dev.braid.net.Tls;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.wire.Request;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** An attacker's TLS, which is the JDK's and not the client library's. */
final class Tricks {
  private Tricks() {}

  /** Trusts the folder's authority, and shows its certificate if it has one. */
  static SSLContext context(Path folder) {
    if (Files.exists(folder.resolve(Tls.CERTIFICATE))) {
      return Tls.read(folder).jdkContext();
    }
    try (InputStream in = Files.newInputStream(folder.resolve(Tls.AUTHORITY))) {
      KeyStore trusted = KeyStore.getInstance("PKCS12");
      trusted.load(null, null);
      trusted.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(in));
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(trusted);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (IOException | GeneralSecurityException e) {
      throw new AssertionError(e);
    }
  }

  static Wire dial(Address node, SSLContext context) throws IOException {
    return new Wire(context.getSocketFactory().createSocket(node.host(), node.port()));
  }

  static Request.Hello hello(int node, String token) {
    return new Request.Hello(Limits.PROTOCOL_VERSION, node, 0, token);
  }

  static String tokenIn(Path folder) throws IOException {
    return Files.readString(folder.resolve("token")).strip();
  }
}
