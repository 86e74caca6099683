package dev.braid.broker.replica;

import dev.braid.log.Epochs;
import dev.braid.log.LogMessage;
import dev.braid.log.replica.Replica;
import dev.braid.log.replica.StateMachine;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A node's handle on one of its replicas. Each call is a message, which the replica may hear late.
 * Once it has been closed, or has closed itself, it ignores them.
 */
public final class LogHandle {
  /** What a replica may tell its node about itself. */
  public enum Event {
    /** It had been replaced, and has deleted itself. */
    DELETED,
    /** A voter has all its messages, so it may now be able to. */
    KEPT,
    /** It has what its log has lost, and has closed itself. Its folder must never be reopened. */
    LOST,
    /** It was a voter in a history that has given way, and has closed itself. */
    STRANDED
  }

  /** Makes the state machine of the controller's log, and returns its replica. */
  public interface ControllerMaker {
    Replica make(Function<StateMachine, Replica> replicas, Epochs epochs);
  }

  private final LoopLink link;
  private final LogLoops loops;

  /** The loop's. */
  private HostedLog log;

  LogHandle(LogLoops loops, LoopLink link) {
    this.loops = loops;
    this.link = link;
  }

  /** The maker is called only for the controller's log. */
  public void open(
      int id, ReplicaId replica, String folder, ControllerMaker maker, Consumer<Event> events) {
    Consumer<Event> toNode = link.onNode(events);
    link.tell(
        loop -> {
          log = new HostedLog(loop, id, replica, folder, maker, toNode);
          log.start();
        });
  }

  public void receive(ReplicaId from, long epoch, LogMessage message) {
    link.pass(_ -> log.receive(from, epoch, message));
  }

  /** Has it read what the metadata says of it. */
  public void direct() {
    tell(HostedLog::direct);
  }

  /** The same, and has it delete itself if it may. */
  public void follow() {
    tell(HostedLog::follow);
  }

  public void found(LogInfo founding) {
    tell(it -> it.replica.direct(founding, 0));
  }

  /** Its own log may show it to be a voter before the metadata does. */
  public void strandIfAVoter() {
    loops.fence(link, _ -> ifOpen(HostedLog::strandIfAVoter));
  }

  public void close(boolean delete) {
    loops.fence(link, _ -> ifOpen(it -> it.close(delete)));
  }

  private void tell(Consumer<HostedLog> message) {
    link.tell(_ -> ifOpen(message));
  }

  private void ifOpen(Consumer<HostedLog> message) {
    if (!log.isClosed()) {
      message.accept(log);
    }
  }
}
