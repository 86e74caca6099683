package dev.braid.gateway;

import dev.braid.api.Address;
import dev.braid.client.core.Bootstrap;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.wire.Request;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** An authenticated client of a port, and the means to act as it. */
public final class Caller {
  /** A producer's or a worker's ID, and connections that may use it. */
  public record Identity(long id, Bootstrap bootstrap) {}

  private static final SecureRandom SECRETS = new SecureRandom();
  private static final int SECRET_BYTES = 16;

  private final String principal;
  private final Bootstrap bootstrap;
  private final Supplier<Optional<String>> currentPrincipal;

  Caller(
      String principal,
      List<Address> seeds,
      String delegation,
      Supplier<Optional<String>> currentPrincipal) {
    this.principal = principal;
    this.bootstrap = new Bootstrap(seeds, delegation);
    this.currentPrincipal = currentPrincipal;
  }

  public String principal() {
    return principal;
  }

  /**
   * False once its token is revoked. The nodes never see that token, so a port must ask about once
   * a second, and then close the connection.
   */
  public boolean isAuthenticated() {
    return currentPrincipal.get().filter(principal::equals).isPresent();
  }

  /** For calls, such as fetching a topic's map. */
  public Bootstrap bootstrap() {
    return bootstrap;
  }

  /** For a worker, or a producer without a name. */
  public Identity newIdentity() {
    byte[] bytes = new byte[SECRET_BYTES];
    SECRETS.nextBytes(bytes);
    String secret = HexFormat.of().formatHex(bytes);
    return new Identity(Identities.idOf(secret), bootstrap.withProof(new Request.Prove(secret)));
  }

  /** The same producer as the principal's of that name in any other client. */
  public Identity namedProducer(String topic, String name) {
    return new Identity(
        Identities.ofNamedProducer(principal, topic, name),
        bootstrap.withProof(new Request.Claim(topic, name)));
  }
}
