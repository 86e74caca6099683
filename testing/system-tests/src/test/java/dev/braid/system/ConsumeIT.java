package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.braid.client.Producer;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.SubKey;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.view.GroupLag;
import dev.braid.view.Snapshot;
import dev.braid.view.StuckMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code consume} commits nothing that is unanswered, or still in a pipe. */
class ConsumeIT {
  private static final int MESSAGES = 2_000;
  private static final int ORDERS = 40;

  /** It notes each message that it handles. Its argument says what it does at message 100. */
  private static final String PROGRAM =
      """
      while read -r line; do
        [[ $line =~ \\"id\\":\\"([^\\"]+)\\".*\\"value\\":\\"([0-9]+) ]]
        id=${BASH_REMATCH[1]} value=${BASH_REMATCH[2]}
        case $value:$1 in
          100:dies) kill -9 $$ ;;
          100:hangs) sleep 600 ;;
          100:stutters) printf %s "$id" && exit 3 ;;
          100:ignores) continue ;;
          100:chats) echo scoring && continue ;;
          100:retries) ((++tries < 3)) && echo "$id retry busy" && continue ;;
          100:rejects) echo "$id poison no amount" && continue ;;
        esac
        echo "$value" >>handled
        echo "$id"
      done
      """;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private Release release;

  @BeforeEach
  void fill(@TempDir Path folder) throws IOException {
    release = new Release(folder);
    Files.writeString(folder.resolve("program"), PROGRAM);
    cluster.start(1, Map.of());
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT.withSplitting(false));
    cluster.admin.ensureGroup("pay", "fraud", GroupSettings.DEFAULT);
    try (Producer producer = cluster.braid.producer("pay")) {
      for (int i = 0; i < MESSAGES; i++) {
        var _ = producer.send(message(i));
      }
    }
  }

  @Test
  void aProgramThatFailsMissesNothing() throws IOException {
    assertThat(consume(1, "--exec 'bash program dies'").err()).contains("ended with status 137");
    assertThat(owed()).isGreaterThanOrEqualTo(MESSAGES - 100);
    Wait.until(() -> assertThat(owed()).isEqualTo(MESSAGES - 100));
    assertThat(consume(1, "--exec 'bash program chats'").err()).contains("wrote 'scoring'");
    assertThat(consume(1, "--exec 'bash program ignores' --handler-timeout 1s").err())
        .contains("did not answer", "flush");
    assertThat(handled()).doesNotContain(100 + ORDERS);

    consume(0, "--exec 'bash program retries' --idle 20s --count " + (MESSAGES - 100));
    awaitLag(0);
    assertThat(handled()).hasSize(MESSAGES);
  }

  /** A supervisor starts it again each time. */
  @ParameterizedTest
  @ValueSource(strings = {"dies", "hangs"})
  void aMessageThatEndsItsProgramIsStuckAloneAndCanBeSkipped(String how) throws IOException {
    int waiting = (MESSAGES - 100 + ORDERS - 1) / ORDERS;
    for (int starts = 0; starts == 0 || handled().size() < MESSAGES - waiting; starts++) {
      assertThat(starts).as("starts before the other orders are handled").isLessThan(12);
      consume(1, "--exec 'bash program " + how + "' --handler-timeout 3s");
    }
    List<StuckMessage> stuck =
        Wait.reading(
            () -> lag().stuck(),
            all -> assertThat(all).singleElement().matches(it -> it.offset() == 100));

    String skip = "./braid group skip pay fraud %s --timeout 90s --seeds %s";
    Release.Ended skipped = release.shell(skip.formatted(stuck.getFirst().id(), cluster.seeds()));
    assertThat(skipped.status()).as(skipped.err()).isZero();
    consume(0, "--exec 'bash program " + how + "' --count " + (waiting - 1));
    assertThat(handled()).hasSize(MESSAGES - 1).doesNotContain(100);
  }

  @Test
  void anAnswerThatWasCutShortIsNotCommitted() {
    assertThat(consume(1, "--exec 'bash program stutters'").err()).contains("status 3");
    assertThat(consume(0, "--count 101").out().lines()).contains("100");
  }

  @Test
  void noProgramIsLeftRunningAfterASignal() throws IOException {
    // It answers for as long as its input lasts, and then stays.
    String program = "echo $$ >pid; bash program well; exec sleep 600";
    ProcessBuilder command =
        release.command(
            "consume pay --group fraud --handler-timeout 10s --seeds " + cluster.seeds());
    command.command().addAll(List.of("--exec", program));
    Process consume = command.redirectError(ProcessBuilder.Redirect.DISCARD).start();
    try {
      awaitLag(0);
    } finally {
      consume.destroy();
      consume.onExit().join();
    }
    String pid = Files.readString(release.folder.resolve("pid")).strip();
    Wait.until(() -> assertThat(release.shell("cat /proc/" + pid + "/cmdline").out()).isEmpty());
  }

  @Test
  void linesThatAreNotSyncedMoveNeitherAGroupNorABookmark() {
    assumeTrue(release.shell("strace -o /dev/null true").status() == 0, "it needs strace");
    String failing =
        "touch lines; strace -f --seccomp-bpf -o /dev/null -P $PWD/lines -e trace=fsync -e"
            + " inject=fsync:error=EIO ./braid %s --seeds %s >>lines";
    for (String command :
        List.of("consume pay --group fraud --count 500", "read pay --bookmark place")) {
      Release.Ended ended = release.shell(failing.formatted(command, cluster.seeds()));
      assertThat(ended.status()).as(ended.err()).isOne();
      assertThat(ended.err()).contains("sync");
    }
    assertThat(lag().group().lagMessages()).isEqualTo(MESSAGES);
    assertThat(read("").out().lines()).hasSize(MESSAGES);
  }

  @Test
  void aBookmarkPassesNothingThatADeadReaderLeftInItsPipe() {
    assertThat(read("--count 200 | { read -r; sleep 0.5; }").status()).isOne();
    assertThat(read("| cat").out().lines()).hasSize(MESSAGES);
    assertThat(read("| cat").out()).isEmpty();
  }

  @Test
  void aBookmarkPassesNothingIfItsReaderDiesWithTheWholeCount() {
    String loader =
        "read -rn1; kill -STOP $(<pid); sleep 0.5; dd bs=64k count=1; exec <&-; kill -CONT $(<pid)";
    assertThat(readInto("--count 100", loader).status()).isOne();
    assertThat(read("").out().lines().count()).isEqualTo(MESSAGES);
  }

  @Test
  void aBookmarkPassesNothingIfItsWholePipelineIsKilled() {
    // It stalls until a note of progress is due, and takes lines until that has come.
    String loader =
        "read -r; seen=$(<notes); sleep 2.5; while [[ $(<notes) == \"$seen\" ]]; do"
            + " dd bs=64k count=1; sleep 0.2; done; kill -KILL $(<pid)";
    assertThat(readInto("", loader).status()).isEqualTo(137);
    assertThat(read("").out().lines().count()).isEqualTo(MESSAGES);
  }

  /** The loader finds the read's process in the file pid, and its standard error in notes. */
  private Release.Ended readInto(String options, String loader) {
    return release.shell(
        "{ echo $BASHPID >pid; exec ./braid read pay --json --bookmark place --seeds %s %s 2>notes; }"
                .formatted(cluster.seeds(), options)
            + " | { %s; }".formatted(loader));
  }

  @Test
  void noMessageJoinsHalfALineOfAnEarlierRun() throws IOException {
    Path lines = release.folder.resolve("lines");
    for (String command : List.of("consume pay --group fraud", "read pay --bookmark place")) {
      String append = "./braid " + command + " --count 1 --seeds " + cluster.seeds() + " >>lines";
      Files.writeString(lines, "half");
      Release.Ended plain = release.shell(append);
      assertThat(plain.status()).isOne();
      assertThat(plain.err()).contains("half a line");
      for (int run = 0; run < 2; run++) {
        assertThat(release.shell(append + " --json").status()).isZero();
      }
      assertThat(Files.readAllLines(lines))
          .satisfiesExactly(
              it -> assertThat(it).isEqualTo("half"),
              it -> assertThat(it).startsWith("{").contains("\"value\":\"0\""),
              it -> assertThat(it).startsWith("{").contains("\"value\":\"1\""));
    }
  }

  private Release.Ended read(String rest) {
    return release.shell(
        "./braid read pay --bookmark place --timeout 90s --seeds " + cluster.seeds() + " " + rest);
  }

  @Test
  void aRejectedMessageIsDeadLetteredAndASignalLosesNothing() throws IOException {
    cluster.admin.setDeadLetters("pay", "fraud", "dead", 3);
    ProcessBuilder command =
        release.command("consume pay --group fraud --seeds " + cluster.seeds());
    command.command().addAll(List.of("--exec", "bash program rejects"));
    Process consume = command.redirectError(ProcessBuilder.Redirect.DISCARD).start();
    try {
      awaitLag(0);
      assertThat(lag().parked()).hasSize(1);
    } finally {
      consume.destroy();
      consume.onExit().join();
    }
    assertThat(handled())
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, MESSAGES)
                .filter(i -> i < 100 || i % ORDERS != 100 % ORDERS)
                .boxed()
                .toList());
  }

  @Test
  void whatIsLeftInAPipeIsDeliveredAgain() throws IOException {
    for (String end : List.of("", "--idle 1s", "--count 1")) {
      assertThat(consume(1, end + " | cat").err()).contains("--exec", "read", "--accept-loss");
    }
    // This reader takes one line, and dies with the rest in the pipe.
    int left = MESSAGES;
    for (String end : List.of("--idle 60s", "--count 2000", "")) {
      assertThat(consume(1, end + " --accept-loss | { read -r; sleep 0.5; }").err())
          .contains("reader has gone");
      int first = MESSAGES - (int) lag().group().lagMessages();
      assertThat(MESSAGES - first).isGreaterThanOrEqualTo(left - 1);
      assertThat(
              consume(0, "--count 300 --accept-loss | head -300")
                  .out()
                  .lines()
                  .map(Integer::valueOf))
          .isEqualTo(IntStream.range(first, first + 300).boxed().toList());
      left = MESSAGES - first - 300;
      awaitLag(left);
    }
    // This one reads all, and dies with it in its own buffer.
    assertThat(consume(1, "--idle 60s --accept-loss | grep -qx 1999").err()).contains("group seek");
  }

  @Test
  void theSeekThatADeadReaderIsToldOfSkipsNothing() throws IOException {
    aRejectedMessageIsDeadLetteredAndASignalLosesNothing();
    try (Producer producer = cluster.braid.producer("pay")) {
      producer.send(Message.of("shop", "new", ("" + MESSAGES).getBytes(UTF_8))).join();
    }

    // The parked messages are older than the only line that this reader is given.
    String advice = consume(1, "--idle 60s --accept-loss | head -1").err();
    String start = advice.replaceFirst("(?s).*?--to (\\S+).*", "$1");
    String seek = "./braid group seek pay fraud --timeout 90s --seeds %s --to %s";
    assertThat(release.shell(seek.formatted(cluster.seeds(), start)).status()).isZero();

    assertThat(consume(0, "--idle 20s --count " + (MESSAGES + 1)).out().lines().distinct().count())
        .isEqualTo(MESSAGES + 1);
  }

  private Release.Ended consume(int status, String rest) {
    Release.Ended ended =
        release.shell(
            "./braid consume pay --group fraud --timeout 90s --seeds "
                + cluster.seeds()
                + " "
                + rest);
    assertThat(ended.status()).as("%s: %s", rest, ended.err()).isEqualTo(status);
    return ended;
  }

  /** Each once. Every sub-key's must be in order. */
  private List<Integer> handled() throws IOException {
    List<Integer> values =
        Files.readAllLines(release.folder.resolve("handled")).stream()
            .map(Integer::valueOf)
            .distinct()
            .toList();
    values.stream()
        .collect(Collectors.groupingBy(it -> it % ORDERS))
        .values()
        .forEach(it -> assertThat(it).isSorted());
    return values;
  }

  private static Message message(int offset) {
    return Message.of("shop", "order-" + offset % ORDERS, ("" + offset).getBytes(UTF_8));
  }

  /** Exactly. The lag is an estimate once a failing message has a slice of its own. */
  private long owed() {
    List<NodeReport> reports =
        Wait.untilNot(List.of(), () -> cluster.admin.inspect(cluster.admin.cluster()));
    return reports.stream()
        .flatMap(node -> node.lanes().stream())
        .flatMap(lane -> lane.cursors().stream())
        .flatMap(cursor -> cursor.slices().stream())
        .flatMapToLong(
            slice ->
                LongStream.range(slice.offset(), MESSAGES)
                    .filter(it -> slice.range().contains(SubKey.of(message((int) it)).position())))
        .count();
  }

  private void awaitLag(long messages) {
    Wait.until(() -> assertThat(lag().group().lagMessages()).isEqualTo(messages));
  }

  /** A node that stalls for a second is left out of a snapshot, which then shows no lag. */
  private GroupLag lag() {
    return Wait.reading(
        () -> {
          Snapshot now = cluster.snapshot();
          return GroupLag.of(now, now.topic("pay"), now.group("pay", "fraud"));
        },
        it -> assertThat(it.group().unansweredLanes()).isZero());
  }
}
