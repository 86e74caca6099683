package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.api.Braid;
import dev.braid.api.BraidException;
import dev.braid.client.ClusterAdmin;
import dev.braid.net.Tls;
import dev.braid.server.local.LocalNode;
import dev.braid.server.security.Authority;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Credentials are replaced under load, with no restart and no failed send. */
class RotationIT {
  /** Longer than a client takes to offer its new token on every connection. */
  private static final int OVERLAP_MILLIS = 20_000;

  /** Longer than a node lets a revoked connection stay open. */
  private static final int REVOCATION_MILLIS = 8_000;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void aTokenAndEveryNodesCertificateAreReplacedUnderLoad() throws Exception {
    Authority authority = cluster.startSecure(3, Map.of());
    Path shop = authority.token("shop");
    for (String right : List.of("administer *", "produce *", "consume * group *")) {
      authority.addRule("allow shop " + right);
    }
    String oldToken = Files.readString(shop.resolve(Tls.TOKEN));

    try (Braid braid = cluster.connect(shop)) {
      Wait.until(() -> assertThat(mayAdminister(braid)).isTrue());
      try (Load load = new Load(braid)) {
        authority.rotate("shop");
        for (LocalNode node : cluster.processes.nodes()) {
          Certificate renewed = Tls.read(authority.rotate("node-" + node.id())).certificate();
          Wait.until(() -> assertThat(servedBy(node, shop)).isEqualTo(renewed));
        }
        Wait.millis(OVERLAP_MILLIS);
        authority.retireOldTokens("shop");
        Wait.millis(REVOCATION_MILLIS);
        load.split("merchant-1");
        load.check();
      }
    }

    try (Braid thief =
        Braid.builder()
            .seeds(cluster.processes.seeds())
            .credentials(shop)
            .token(oldToken)
            .build()) {
      assertThatThrownBy(() -> thief.admin().deleteTopic(Load.TOPIC))
          .hasMessageContaining("unknown token");
    }
  }

  private static boolean mayAdminister(Braid braid) {
    try {
      return !ClusterAdmin.of(braid).cluster().nodes().isEmpty();
    } catch (BraidException denied) {
      return false;
    }
  }

  private static Certificate servedBy(LocalNode node, Path credentials) {
    try (var authority = Files.newInputStream(credentials.resolve(Tls.AUTHORITY))) {
      KeyStore trusted = KeyStore.getInstance("PKCS12");
      trusted.load(null, null);
      trusted.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(authority));
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(trusted);
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(null, trust.getTrustManagers(), null);
      try (Socket socket =
          context.getSocketFactory().createSocket(node.address().host(), node.address().port())) {
        return ((SSLSocket) socket).getSession().getPeerCertificates()[0];
      }
    } catch (IOException | GeneralSecurityException e) {
      throw new AssertionError(e);
    }
  }
}
