package dev.braid.gateway.kafka;

import static dev.braid.gateway.kafka.KafkaCluster.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Partitioner;
import dev.braid.server.local.LocalNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Groups that subscribe read a sale while its lanes split and merge, and while their coordinator,
 * the copiers and their own members are killed and frozen. The script {@code show} runs other
 * clients here.
 */
@Timeout(900)
class GroupsUnderFaultsIT {
  @RegisterExtension static final KafkaCluster cluster = KafkaCluster.forConsumers(3, false);

  private static final int COORDINATOR = 2;

  /** Programs that take {@code SERVERS TOPIC GROUP FILE}, with commas between them. */
  private static final String OTHERS = System.getProperty("braid.kafka.members", "");

  private final String topic = cluster.newTopic(1);
  private final List<Program> programs = new ArrayList<>();
  private final List<Team> teams = new ArrayList<>();
  private Sale sale;

  /** One group's members, which all append to one file. */
  private final class Team {
    final String name;
    final List<String> command;
    final Path file;
    final InputStream tail;
    final List<Program> members = new ArrayList<>();
    final BitSet events = new BitSet();
    String unfinished = "";

    Team(String name, List<String> program) throws IOException {
      this.name = name;
      file = Files.createFile(cluster.folder.resolve(name + ".txt"));
      tail = Files.newInputStream(file);
      String group = cluster.groupAt(COORDINATOR, name);
      command =
          Stream.concat(
                  program.stream(), Stream.of(cluster.consumerPorts(), topic, group, "" + file))
              .toList();
      while (members.size() < (name.equals("flink") ? 1 : 2)) { // A job is one process here.
        members.add(start(command));
      }
    }

    /** A frozen ledger may have its database's lock, and a job has no other member. */
    boolean outlastsAFreeze() {
      return members.size() > 1 && !name.endsWith("ledger");
    }

    boolean hasRead(int count) {
      members.forEach(Program::requireRunning);
      try {
        String text = unfinished + new String(tail.readAllBytes(), UTF_8);
        unfinished = text.substring(text.lastIndexOf('\n') + 1);
        text.substring(0, text.length() - unfinished.length()).lines().forEach(this::note);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return events.nextClearBit(0) >= count;
    }

    private void note(String line) {
      String[] words = line.split(" ", -1);
      if (words[0].equals("booked")) {
        events.set(0, Integer.parseInt(words[1]));
      } else if (Character.isDigit(line.charAt(0))) {
        events.set(Integer.parseInt(words[4].substring("event".length())));
      }
    }
  }

  @AfterEach
  void stop() throws IOException {
    programs.forEach(Program::close);
    for (Team team : teams) {
      team.tail.close();
    }
  }

  @Test
  void everySubKeyIsWholeAndInOrder() throws Exception {
    StockClient.PYTHON.assumeInstalled();
    cluster.admin.createPartitions(topic, 12, Partitioner.SUB_KEY);
    List<Program> copiers = List.of(start(cluster.copierCommand()), start(cluster.copierCommand()));
    startTeams();
    try (Sale running = new Sale(cluster, topic, Integer.getInteger("braid.kafka.burst", 1))) {
      sale = running;
      awaitProgress("the start", teams);
      freeze(copiers.getFirst());
      kill(copiers.getLast());
      await("both splits", () -> cluster.openLanes(topic).size() == 3);
      cluster.admin.mergeLanes(cluster.openLanes(topic).stream().map(LaneInfo::id).toList());
      awaitProgress("the merge", teams);
    }
    await("the sale's end", () -> teams.stream().allMatch(it -> it.hasRead(sale.sent())));
    programs.forEach(Program::close);
    judge();
  }

  private void startTeams() throws IOException {
    if (OTHERS.isEmpty()) {
      teams.add(new Team("java", StockClient.java(JavaMember.class.getName())));
      teams.add(new Team("librdkafka", List.of(StockClient.PYTHON.path(), "member.py")));
      teams.add(new Team("ledger", List.of(StockClient.PYTHON.path(), "member.py", "ledger=true")));
      return;
    }
    for (String program : OTHERS.split(",", -1)) {
      teams.add(new Team("" + Path.of(program).getFileName(), List.of(program)));
    }
  }

  /** Each wakes once the others have gone on without it. */
  private void freeze(Program copier) {
    LocalNode coordinator = cluster.processes.node(COORDINATOR);
    cluster.admin.splitLane(cluster.openLanes(topic).getFirst().id(), 2);
    copier.signal("STOP");
    teams.forEach(it -> it.members.getFirst().signal("STOP"));
    awaitProgress(
        "frozen members and a frozen copier",
        teams.stream().filter(Team::outlastsAFreeze).toList());
    copier.signal("CONT");
    teams.forEach(it -> it.members.getFirst().signal("CONT"));
    awaitProgress("their waking", teams);
    coordinator.pause();
    try {
      awaitProgress("a frozen coordinator", teams);
    } finally {
      coordinator.resume();
    }
    cluster.awaitHealthy();
    awaitProgress("its waking", teams);
  }

  private void kill(Program copier) throws IOException {
    LocalNode coordinator = cluster.processes.node(COORDINATOR);
    cluster.admin.splitLane(cluster.openLanes(topic).getFirst().id(), 2);
    coordinator.kill();
    copier.close();
    for (Team team : teams) {
      team.members.removeLast().close();
      team.members.add(start(team.command));
    }
    awaitProgress("a killed coordinator, copier and members", teams);
    coordinator.start();
    cluster.awaitHealthy();
    awaitProgress("its return", teams);
  }

  private Program start(List<String> command) throws IOException {
    programs.add(new Program(cluster, command));
    return programs.getLast();
  }

  /** Until each has all that was sent so far, and enough more that every partition has some. */
  private void awaitProgress(String after, List<Team> some) {
    int count = sale.sent() + 300;
    long began = System.nanoTime();
    some.forEach(it -> await(it.name + ", after " + after, () -> it.hasRead(count)));
    System.out.printf("%5.1f s to catch up after %s%n", (System.nanoTime() - began) / 1e9, after);
  }

  private void judge() throws Exception {
    List<String> command =
        new ArrayList<>(List.of(StockClient.PYTHON.path(), "-B", "judge_groups.py"));
    command.add("" + sale.record());
    teams.forEach(it -> command.add("" + it.file));
    String verdict = start(command).awaitOutput();
    System.out.print(verdict);
    assertThat(verdict).endsWith("\n%d sent, 0 faults\n".formatted(sale.sent()));
  }
}
