package dev.braid.bench.driver.braid;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.bench.history.Time;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Disk;
import dev.braid.protocol.port.Folder;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Request;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The faults injected inside a node do what they say, so that a run with them proves something. */
class ImpairmentsTest {
  private final Impairments impairments = new Impairments();

  /** A relay is a node too, but its connection is never expedited. */
  enum Caller {
    CLIENT,
    PEER,
    RELAY
  }

  /** Both ends of a connection, as far as the decorator can tell. */
  private static final class End implements Connection, Connection.Listener {
    final List<Byte> sent = new ArrayList<>();
    final List<Byte> heard = new ArrayList<>();
    Connection seenAs;
    boolean closed;

    @Override
    public void send(byte[] frame) {
      sent.add(frame[0]);
    }

    @Override
    public void onFrame(Connection connection, byte[] frame) {
      seenAs = connection;
      heard.add(frame[0]);
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void expedite() {}

    @Override
    public void close() {
      closed = true;
    }

    @Override
    public void onClosed(Connection connection) {}
  }

  @ParameterizedTest
  @CsvSource({
    "ISOLATE, PEER, 1, 0",
    "ONE_WAY, PEER, 2, 0",
    "ISOLATE, RELAY, 1, 0",
    "ONE_WAY, RELAY, 2, 0",
    "ISOLATE, CLIENT, 2, 1",
    "BRIDGE 2, PEER, 1, 0",
    "BRIDGE 3, PEER, 2, 1",
    "BRIDGE 2, CLIENT, 2, 1",
    "CUT_CLIENTS, CLIENT, 1, 0",
    "CUT_CLIENTS, RELAY, 2, 1",
    "SLOW_DISK, PEER, 2, 1"
  })
  void aCutSilencesOnlyThoseThatItIsAimedAt(String fault, Caller caller, int heard, int sent) {
    End end = new End();
    Connection.Listener accepted = new FaultyNetwork(impairments, true).accepting(end);
    int node = caller == Caller.CLIENT ? Ids.NO_NODE : 2;
    accepted.onFrame(
        end, Request.CODEC.encode(new Request.Hello(Limits.PROTOCOL_VERSION, node, 0, "")));
    if (caller == Caller.PEER) {
      end.seenAs.expedite();
    }
    impairments.set(fault);
    accepted.onFrame(end, new byte[1]);
    end.seenAs.send(new byte[1]);
    assertThat(end.heard).hasSize(heard);
    assertThat(end.sent).hasSize(sent);
    assertThat(end.closed).isFalse();

    impairments.set("");
    end.seenAs.send(new byte[1]);
    assertThat(end.closed).as("a stream with a hole in it breaks").isEqualTo(sent == 0);
  }

  @Test
  void aSlowDiskDelaysSyncsAndAFullOneStallsUntilThereIsRoom() {
    World world = new World(1);
    var machine = world.machine("node");
    Host host = machine.boot();
    Disk disk = new FaultyDisk(machine.disk(), host.loop(), impairments);
    Folder folder = disk.open("log");
    AtomicInteger synced = new AtomicInteger();

    impairments.set("SLOW_DISK");
    folder.write("file", 0, new byte[1]);
    folder.sync(synced::incrementAndGet);
    folder.sync(synced::incrementAndGet);
    world.runFor(199 * Time.MILLISECOND);
    assertThat(synced).hasValue(0);
    world.runFor(100 * Time.MILLISECOND);
    assertThat(synced).hasValue(2);

    impairments.set("FULL_DISK");
    folder.write("file", 1, new byte[1]);
    folder.sync(synced::incrementAndGet);
    world.runFor(10 * Time.SECOND);
    assertThat(disk.freeBytes()).isZero();
    assertThat(synced).hasValue(2);
    impairments.set("");
    world.runFor(100 * Time.MILLISECOND);
    assertThat(synced).hasValue(3);
  }
}
