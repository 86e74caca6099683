package dev.braid.gateway;

import dev.braid.client.core.Contact;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.wire.Request;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.Supplier;

/** An authenticated client of a port, and the means to act as it. */
public final class Caller {
  /** A worker's ID, and connections that may use it. */
  public record Identity(long id, Contact bootstrap) {}

  private static final SecureRandom SECRETS = new SecureRandom();
  private static final int SECRET_BYTES = 16;

  private final String principal;
  private final Contact bootstrap;
  private final GatewayMemory.Accounts memory;
  private final Supplier<Optional<String>> currentPrincipal;

  Caller(
      String principal,
      Contact bootstrap,
      GatewayMemory.Accounts memory,
      Supplier<Optional<String>> currentPrincipal) {
    this.principal = principal;
    this.bootstrap = bootstrap;
    this.memory = memory;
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
  public Contact bootstrap() {
    return bootstrap;
  }

  /** For a worker. */
  public Identity newIdentity() {
    byte[] bytes = new byte[SECRET_BYTES];
    SECRETS.nextBytes(bytes);
    return identityOf(HexFormat.of().formatHex(bytes));
  }

  /** That of a worker which some gateway has started. */
  public Identity identityOf(String secret) {
    return new Identity(Identities.idOf(secret), bootstrap.withProof(new Request.Prove(secret)));
  }

  /** What the principal's producers hold, in all of the node's ports. */
  public MemoryAccount producerMemory() {
    return memory.producers();
  }

  /** The same for its workers. */
  public MemoryAccount workerMemory() {
    return memory.workers();
  }
}
