package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.net.Tls;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import dev.braid.server.security.Authority;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A client must not get, or keep, what the rules do not give it. */
class AccessGapsIT {
  private static final String PAYLOAD = "card-4111";

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @TempDir Path scratch;

  private final List<Wire> wires = new ArrayList<>();
  private Authority authority;
  private Address node;
  private LaneInfo vault;

  private void start(Map<String, String> settings, String... rules) {
    authority = cluster.startSecure(1, settings);
    node = cluster.processes.node(1).address();
    cluster.admin.createTopic("vault", 1, TopicSettings.DEFAULT);
    vault = cluster.admin.cluster().lanes().getFirst();
    try (Producer producer = cluster.braid.producer("vault")) {
      producer.send(Message.of("merchant", "order", PAYLOAD.getBytes(UTF_8))).join();
    }
    List.of(rules).forEach(authority::addRule);
    Wait.millis(3_000);
  }

  @AfterEach
  void hangUp() throws IOException {
    for (Wire wire : wires) {
      wire.close();
    }
  }

  /** TLS checks no certificate when a session is resumed. */
  @Test
  void anExpiredCertificateOpensNoNewConnection() throws Exception {
    start(Map.of(), "allow contractor consume vault group own");
    Path folder = certify("contractor", Duration.ofSeconds(5));
    SSLContext resuming = Tricks.context(folder);
    assertThat(readVault(resuming)).contains(PAYLOAD);

    Wait.millis(10_000);
    assertThat(readVault(Tricks.context(folder))).as("with no session").doesNotContain(PAYLOAD);
    assertThat(readVault(resuming)).as("by resuming a session").doesNotContain(PAYLOAD);
  }

  /** A node may read every topic, with no rule. */
  @Test
  void aNameThatOnlyBeginsLikeANodesReadsNothing() throws Exception {
    start(Map.of());
    Duration day = Duration.ofDays(1);
    assertThat(readVault(Tricks.context(certify("node-exporter", day)))).contains("no rule names");
    assertThat(readVault(Tricks.context(certify("braid-node-exporter", day))))
        .doesNotContain(PAYLOAD);
  }

  /** A lane's ID can be guessed, so its refusal must hide what the cluster's view hides. */
  @Test
  void aRefusalNamesNoHiddenTopic() throws Exception {
    start(Map.of(), "allow mallory observe other");
    assertThat(readVault(Tricks.context(authority.client("mallory")))).doesNotContain("vault");
  }

  /** Idle connections make no request that could be refused, but count against the limit. */
  @Test
  void aRevokedPrincipalGivesUpItsSeats() throws Exception {
    String rule = "allow mallory observe other";
    start(Map.of("max-connections", "450"), rule, "allow checkout produce vault");
    SSLContext mallory = Tricks.context(authority.client("mallory"));
    SSLContext checkout = Tricks.context(authority.client("checkout"));
    assertThat(welcomed(mallory, 450)).isGreaterThan(390);

    Path next = authority.rules().resolveSibling("next");
    Files.writeString(next, Files.readString(authority.rules()).replace(rule, ""));
    Files.move(next, authority.rules(), ATOMIC_MOVE);
    Wait.millis(15_000);
    assertThat(welcomed(mallory, 1)).isZero();

    assertThat(welcomed(checkout, 200)).as("of 200 honest connections").isEqualTo(200);
  }

  private int welcomed(SSLContext as, int attempts) throws IOException {
    int welcomed = 0;
    for (int i = 0; i < attempts; i++) {
      Wire wire = Tricks.dial(node, as);
      wires.add(wire);
      wire.send(Tricks.hello(0, ""));
      welcomed += wire.next() instanceof Reply.Welcome ? 1 : 0;
    }
    return welcomed;
  }

  /** The first message of the vault, or why not, on a new connection. */
  private String readVault(SSLContext as) {
    try (Wire wire = Tricks.dial(node, as)) {
      wire.send(Tricks.hello(0, ""));
      if (wire.next() instanceof Reply.Goodbye goodbye) {
        return goodbye.problem().message();
      }
      wire.send(new Request.Call(1, new Operation.ReadLane(vault.id(), Range.ALL, 0)));
      Result result = ((Reply.Answer) wire.next()).result();
      return result instanceof Result.Messages messages
          ? new String(messages.page().deliveries().getFirst().message().value(), UTF_8)
          : Result.problemOf(result).message();
    } catch (IOException refused) {
      return refused.toString();
    }
  }

  /** A client's certificate from the cluster's authority, as an operator's own tools would make. */
  private Path certify(String name, Duration life) throws Exception {
    Path home = authority.rules().getParent();
    String signerPem = Files.readString(home.resolve("ca.key")).replaceAll("-----.*-----", "");
    PrivateKey signer =
        KeyFactory.getInstance("EC")
            .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(signerPem)));
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    KeyPair keys = generator.generateKeyPair();
    byte[] certificate =
        new JcaX509v3CertificateBuilder(
                new X500Name("CN=Braid development authority"),
                BigInteger.valueOf(System.nanoTime()),
                Date.from(Instant.now().minusSeconds(60)),
                Date.from(Instant.now().plus(life)),
                new X500Name("CN=" + name),
                keys.getPublic())
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer))
            .getEncoded();
    Path folder = Files.createDirectory(scratch.resolve(name));
    Files.copy(home.resolve(Tls.AUTHORITY), folder.resolve(Tls.AUTHORITY));
    Files.writeString(folder.resolve(Tls.CERTIFICATE), pem("CERTIFICATE", certificate));
    Files.writeString(folder.resolve(Tls.KEY), pem("PRIVATE KEY", keys.getPrivate().getEncoded()));
    return folder;
  }

  private static String pem(String label, byte[] bytes) {
    return "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n"
        .formatted(label, Base64.getMimeEncoder().encodeToString(bytes));
  }
}
