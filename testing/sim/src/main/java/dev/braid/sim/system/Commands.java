package dev.braid.sim.system;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Promise;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.fault.Nemesis;
import dev.braid.sim.world.Dice;
import dev.braid.sim.world.SimNetwork;
import dev.braid.sim.world.World;
import java.util.List;
import java.util.function.Consumer;

/**
 * Sends an operator's commands. In some seeds an attempt is now and then delayed by seconds, so
 * that it arrives after its retry has been answered.
 */
final class Commands {
  private final SimCluster cluster;
  private final World world;
  private final Nemesis nemesis;
  private final Dice dice;
  private double lateChance;
  private int unanswered;

  Commands(SimCluster cluster, Nemesis nemesis, Dice dice) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.nemesis = nemesis;
    this.dice = dice;
    world.network().tap(this::delayOf);
  }

  private long delayOf(SimNetwork.Frame frame) {
    boolean late =
        frame.from() == cluster.admin().machine()
            && Request.CODEC.decode(frame.bytes()) instanceof Request.Call
            && dice.chance(lateChance);
    return late ? dice.between(500 * MILLISECOND, 8 * SECOND) : 0;
  }

  /** Sends a command that may be refused. */
  void send(Operation operation) {
    send(operation, _ -> {});
  }

  /** Repeats a command until it is known to have taken effect. */
  void insist(Operation operation, Runnable done) {
    send(
        operation,
        result -> {
          Problem.Code code = result instanceof Result.Failed(Problem why) ? why.code() : null;
          if (code == Problem.Code.UNAVAILABLE) {
            insist(operation, done);
          } else {
            Promise.RECOVERS.require(
                code == null || code == codeOfARepeated(operation),
                () -> operation + " got " + result);
            done.run();
          }
        });
  }

  /** The error that shows that an earlier command of this kind has done the work. */
  private static Problem.Code codeOfARepeated(Operation operation) {
    return switch (operation) {
      case Operation.CreateTopic _ -> Problem.Code.ALREADY_EXISTS;
      case Operation.DeleteTopic _ -> Problem.Code.UNKNOWN_TOPIC;
      case Operation.DeleteGroup _ -> Problem.Code.UNKNOWN_GROUP;
      default -> null;
    };
  }

  void send(Operation operation, Consumer<Result> done) {
    unanswered++;
    world.say("the operator sends " + operation);
    nemesis.aimAt(cluster.admin().machine(), operation.getClass().getSimpleName());
    cluster
        .admin()
        .start(
            operation,
            result -> {
              world.say(operation + " got " + result);
              done.accept(result);
              unanswered--;
            });
  }

  void startDelaying() {
    lateChance = dice.pick(List.of(0.0, 0.1, 0.3));
  }

  void stopDelaying() {
    lateChance = 0;
  }

  void awaitAnswers() {
    cluster.await("the operator's commands are answered", () -> unanswered == 0);
  }
}
