package dev.braid.sim.world;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Folder;
import dev.braid.protocol.port.Host;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The simulated ports keep their contracts, and are as unkind as those allow. */
class WorldTest {
  private static final class Heard implements Connection.Listener {
    final List<String> events = new ArrayList<>();

    @Override
    public void onFrame(Connection connection, byte[] frame) {
      events.add(new String(frame, UTF_8));
    }

    @Override
    public void onClosed(Connection connection) {
      events.add("closed");
    }
  }

  private final World world = new World(1);
  private final Machine server = world.machine("server");
  private final Machine client = world.machine("client");
  private final Heard atServer = new Heard();
  private final Heard atClient = new Heard();

  private Connection connect() {
    server.boot();
    server.listen(atServer);
    Connection connection = client.boot().network().connect(server.address(), atClient);
    world.runFor(SECOND);
    return connection;
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }

  @Test
  void aCutStallsFramesAndKeepsTheirOrder() {
    Connection connection = connect();
    world.network().cut(client, server);
    List.of("a", "b", "c").forEach(text -> connection.send(bytes(text)));
    connection.close();
    world.runFor(SECOND);
    assertThat(atServer.events).isEmpty();

    world.network().heal();
    world.runFor(SECOND);
    assertThat(atServer.events).containsExactly("a", "b", "c", "closed");
  }

  @Test
  void aLoopThatPaysForFramesReadsThemLate() {
    Connection connection = connect();
    server.chargeCpu(new CpuCosts(1, SECOND / 100, SECOND / 1_000, 0));
    for (int i = 0; i < 100; i++) {
      connection.send(new byte[10]);
    }
    world.runFor(SECOND);
    assertThat(atServer.events).hasSizeBetween(50, 99);

    world.runFor(2 * SECOND);
    assertThat(atServer.events).hasSize(100);
    assertThat(server.busyNanos()).isBetween(2 * SECOND, 2 * SECOND + 1_000);
  }

  @Test
  void aStalledLoopHearsNothingUntilItRuns() {
    Connection connection = connect();
    server.stall(2 * SECOND);
    connection.send(bytes("a"));
    world.runFor(SECOND);
    assertThat(atServer.events).isEmpty();

    world.runFor(2 * SECOND);
    assertThat(atServer.events).containsExactly("a");
  }

  @Test
  void aDialBehindTooManyHandshakesTimesOut() {
    server.boot();
    server.listen(atServer);
    server.chargeCpu(new CpuCosts(0, 0, 0, 3 * SECOND / 4));
    var network = client.boot().network();
    List.of("a", "b", "c")
        .forEach(text -> network.connect(server.address(), atClient).send(bytes(text)));
    world.runFor(5 * SECOND);
    assertThat(atServer.events).hasSize(2);
    assertThat(atClient.events).containsExactly("closed");
  }

  @Test
  void aKillIsHeard() {
    connect();
    server.kill();
    world.runFor(SECOND);
    assertThat(atClient.events).containsExactly("closed");
  }

  @Test
  void aPowerLossIsSilentUntilTheMachineIsBack() {
    Connection connection = connect();
    server.losePower();
    connection.send(bytes("a"));
    world.runFor(SECOND);
    assertThat(atClient.events).isEmpty();

    server.boot();
    world.runFor(SECOND);
    assertThat(atClient.events).containsExactly("closed");
  }

  @Test
  void aPausedProcessHearsEverythingWhenItWakes() {
    Connection connection = connect();
    world.network().writableBytes(2);
    server.pause();
    List.of("a", "b").forEach(text -> connection.send(bytes(text)));
    world.runFor(SECOND);
    assertThat(atServer.events).isEmpty();
    assertThat(connection.isWritable()).isFalse();

    server.resume();
    world.runFor(MILLISECOND);
    assertThat(atServer.events).containsExactly("a", "b");
    assertThat(connection.isWritable()).isTrue();
  }

  @Test
  void aThrowableEndsTheRun() {
    Host host = server.boot();
    host.loop().execute(() -> Integer.parseInt("x"));
    assertThatThrownBy(() -> world.runFor(SECOND)).hasMessageContaining("server stopped");
  }

  @Test
  void aKillKeepsUnsyncedWrites() {
    assertThat(outcomesOf(Machine::kill)).containsExactly("synced,unsynced");
  }

  @Test
  void aPowerLossKeepsOnlyWhatWasSynced() {
    assertThat(outcomesOf(Machine::losePower))
        .contains("synced", "synced,unsynced", "synced,uns")
        .allMatch(found -> found.startsWith("synced"));
  }

  private static Set<String> outcomesOf(Consumer<Machine> fault) {
    Set<String> outcomes = new HashSet<>();
    for (int seed = 0; seed < 1000; seed++) {
      World world = new World(seed);
      Machine machine = world.machine("node");
      machine.boot();
      Folder folder = machine.disk().open("folder");
      folder.write("file", 0, bytes("synced"));
      folder.sync(() -> folder.write("file", 6, bytes(",unsynced")));
      world.runFor(SECOND);
      fault.accept(machine);
      machine.boot();
      machine
          .disk()
          .open("folder")
          .read(
              files -> files.readAll("file").orElseThrow(),
              found -> outcomes.add(new String(found, UTF_8)));
      world.runFor(SECOND);
    }
    return outcomes;
  }

  @Test
  void aFullDiskHoldsTheQueueUntilThereIsRoom() {
    server.boot();
    server.disk().leaveFree(1);
    List<String> done = new ArrayList<>();
    Folder folder = server.disk().open("folder");
    folder.write("file", 0, bytes("too long"));
    folder.sync(() -> done.add("synced"));
    world.runFor(SECOND);
    assertThat(done).isEmpty();

    server.disk().leaveFree(SimDisk.PLENTY);
    world.runFor(SECOND);
    assertThat(done).containsExactly("synced");
  }

  @Test
  void aFailedSyncStopsTheProcessAndConfirmsNothing() {
    server.boot();
    server.disk().failNextSync(true);
    List<String> done = new ArrayList<>();
    Folder folder = server.disk().open("folder");
    folder.write("file", 0, bytes("a"));
    folder.sync(() -> done.add("synced"));
    world.runFor(SECOND);
    assertThat(done).isEmpty();
    assertThat(server.isUp()).isFalse();
  }
}
