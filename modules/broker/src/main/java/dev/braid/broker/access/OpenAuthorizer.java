package dev.braid.broker.access;

import dev.braid.protocol.model.Ids;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Request;
import java.util.Optional;

/** On a node without credentials: a client may do anything, while the node has a seat for it. */
final class OpenAuthorizer implements Authorizer {
  private static final Problem FULL =
      new Problem(
          Problem.Code.UNAVAILABLE,
          "this node has too many connections: raise its limit on open files, or max-connections");

  private final AccessControl access;
  private final Connection connection;
  private int seats;

  OpenAuthorizer(AccessControl access, Connection connection) {
    this.access = access;
    this.connection = connection;
  }

  @Override
  public Optional<Problem> greet(Request.Hello hello, Optional<String> certifiedName) {
    return hello.node() == Ids.NO_NODE ? takeSeat() : Optional.empty();
  }

  @Override
  public boolean mayTakeSpareSeat() {
    return true;
  }

  @Override
  public boolean takeSpareSeat() {
    seats = access.seatOperator() ? 1 : 0;
    return seats == 1;
  }

  /** A tunnel takes a second socket. */
  @Override
  public Optional<Problem> check(Request request) {
    return request instanceof Request.Tunnel && seats == 1 ? takeSeat() : Optional.empty();
  }

  private Optional<Problem> takeSeat() {
    if (!access.seatAnyone()) {
      access.audit().onRefused("", connection, FULL);
      return Optional.of(FULL);
    }
    seats++;
    return Optional.empty();
  }

  @Override
  public void onClosed() {
    access.unseatAnyone(seats);
    seats = 0;
  }
}
