package dev.braid.log;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.NodeReport;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A wiped replica streams files of many chunks from both of its peers. */
class CopyTest {
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int ENTRY_BYTES = 100_000;
  private static final int SEGMENTS = 6;
  private static final int CHUNKS_EACH = 16;

  private final List<Cluster.Letter> fetches = new ArrayList<>();
  private final List<Cluster.Letter> complaints = new ArrayList<>();
  private Predicate<Cluster.Letter> lose = _ -> false;
  private Cluster cluster;
  private Node wiped;

  private void fill(long seed, long bytesPerSecond) {
    int segmentBytes = CHUNKS_EACH * CHUNK_BYTES;
    cluster =
        new Cluster(
            seed, 3, new LogSettings(segmentBytes, 32_768, 1 << 20, bytesPerSecond, 1, false));
    cluster.bodyBytes = ENTRY_BYTES;
    cluster.write(SEGMENTS * (segmentBytes / ENTRY_BYTES + 1) + 2);
    cluster.awaitAgreement();
    cluster.world.runFor(SECOND);
    wiped = cluster.node(3);
    wiped.machine.kill();
    wiped.disk.wipe();
    cluster.lose =
        letter -> {
          if (letter.from() == wiped && letter.message() instanceof LogMessage.FetchChunk) {
            fetches.add(letter);
          } else if (letter.message() instanceof LogMessage.BadFile) {
            complaints.add(letter);
          }
          return lose.test(letter);
        };
  }

  private void fill() {
    fill(1, LogSettings.NO_LIMIT);
  }

  private void awaitWhole() {
    cluster.await("it follows", () -> wiped.role() == NodeReport.Role.FOLLOWER);
    cluster.awaitAgreement();
    cluster.world.runFor(SECOND);
    assertThat(wiped.checksums()).isEqualTo(cluster.node(1).checksums()).hasSizeGreaterThan(10);
  }

  private long fetchesFrom(int node) {
    return fetches.stream().filter(it -> it.to() == cluster.node(node)).count();
  }

  @Test
  void bothPeersSendFilesAndNoChunkIsFetchedTwice() {
    fill();
    wiped.start();
    awaitWhole();

    assertThat(List.of(fetchesFrom(1), fetchesFrom(2))).allMatch(it -> it >= CHUNKS_EACH);
    assertThat(fetches).extracting(Cluster.Letter::message).doesNotHaveDuplicates();
    assertThat(complaints).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void chunksShareTheirSyncs(int seed) {
    fill(seed, LogSettings.NO_LIMIT);
    wiped.disk.steadySyncTime(10 * MILLISECOND);
    wiped.start();
    cluster.await("it has begun", () -> !fetches.isEmpty());
    long began = cluster.world.now();
    cluster.await("it has copied", () -> fetches.size() >= SEGMENTS * CHUNKS_EACH);

    long syncs = (cluster.world.now() - began) / (10 * MILLISECOND);
    assertThat(syncs).isLessThan(SEGMENTS * CHUNKS_EACH / 2);
  }

  @Test
  void aDiskThatHangsIsSentOnlyAWindowFromEachPeer() {
    fill();
    wiped.start();
    cluster.await("it is under way", () -> fetches.size() >= 2 * CHUNKS_EACH);
    wiped.disk.stall(5 * SECOND);
    int before = fetches.size();
    cluster.world.runFor(4 * SECOND);

    assertThat(fetches.size() - before).isLessThanOrEqualTo(2 * 16);
    awaitWhole();
  }

  /** Commits share the connection, and would wait behind whatever the copy has asked for. */
  @Test
  void aCopyAsksForLessOnceItsChunksQueue() {
    fill();
    long[] freeAt = {0};
    long[] waited = {0};
    lose =
        letter -> {
          if (!(letter.message() instanceof LogMessage.Chunk) || fetches.size() < CHUNKS_EACH) {
            return false;
          }
          long now = cluster.world.now();
          waited[0] = Math.max(fetches.size() > 4 * CHUNKS_EACH ? waited[0] : 0, freeAt[0] - now);
          freeAt[0] = Math.max(freeAt[0], now) + 20 * MILLISECOND;
          cluster.world.after(freeAt[0] - now, () -> cluster.deliver(letter));
          return true;
        };
    wiped.start();
    awaitWhole();

    assertThat(waited[0]).as("behind one chunk of each peer").isBetween(1L, 40 * MILLISECOND);
  }

  @Test
  void aConnectionWithRoomForOneChunkCostsNoFile() {
    fill();
    Set<Node> sending = new HashSet<>();
    lose =
        letter -> {
          if (!(letter.message() instanceof LogMessage.Chunk)) {
            return false;
          } else if (sending.add(letter.from())) {
            cluster.world.after(
                2 * MILLISECOND,
                () -> {
                  sending.remove(letter.from());
                  cluster.deliver(letter);
                });
          }
          return true;
        };
    wiped.start();
    awaitWhole();

    assertThat(wiped.count("log.chunk_lost")).isPositive();
    assertThat(fetches)
        .extracting(it -> (LogMessage.FetchChunk) it.message())
        .filteredOn(it -> it.at() == 0)
        .doesNotHaveDuplicates();
  }

  @Test
  void bothPeersShareOneLimit() {
    int limit = 2 << 20;
    fill(1, limit);
    wiped.start();
    cluster.world.runFor(5 * SECOND);

    assertThat(wiped.disk.usedBytes()).isBetween(4L * limit, 5L * limit + 2 * CHUNK_BYTES);
    assertThat(List.of(fetchesFrom(1), fetchesFrom(2))).allMatch(it -> it > 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void eitherPeerMayDieInTheMiddle(int peer) {
    fill();
    wiped.start();
    cluster.await("it is under way", () -> fetchesFrom(peer) >= CHUNKS_EACH / 2);
    cluster.node(peer).machine.kill();
    cluster.await("the other has sent all", () -> wiped.count("log.refilled") > 0);
    cluster.node(peer).start();
    cluster.world.runFor(3 * SECOND);

    assertThat(wiped.checksums()).isEqualTo(cluster.node(1).checksums());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void damageInEitherPeerIsFoundAndMended(int peer) {
    fill();
    var sound = cluster.node(peer).checksums();
    for (int segment = 1; segment <= SEGMENTS; segment++) {
      int at = 5 * CHUNK_BYTES;
      cluster.node(peer).disk.spoil("log", Segment.logFile(segment), at, at + 9, segment % 2 == 0);
    }
    wiped.start();
    cluster.await("it follows", () -> wiped.role() == NodeReport.Role.FOLLOWER);

    assertThat(wiped.checksums()).containsAllEntriesOf(sound);
    assertThat(complaints).isNotEmpty().allMatch(it -> it.to() == cluster.node(peer));
    cluster.await("it is mended", () -> cluster.node(peer).count("log.file_repaired") > 0);
  }

  @Test
  void chunksMayBeLostRepeatedOrOvertaken() {
    fill();
    int[] sent = {0};
    lose =
        letter -> {
          if (!(letter.message() instanceof LogMessage.Chunk) || ++sent[0] % 3 != 0) {
            return false;
          } else if (sent[0] != 30) {
            cluster.world.after(3 * MILLISECOND, () -> cluster.deliver(letter));
          }
          return sent[0] % 2 == 0;
        };
    wiped.start();
    awaitWhole();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void itTakesNoPartUntilItIsWholeThroughPowerCuts(int seed) {
    fill(seed, LogSettings.NO_LIMIT);
    lose =
        letter -> {
          if (letter.from() == wiped && letter.message() instanceof LogMessage.OfRaft) {
            assertThat(wiped.count("log.refilled")).as("as it sends %s", letter).isPositive();
          }
          return false;
        };
    for (int chunks = 4 + seed; chunks < 3 * CHUNKS_EACH; chunks += 13) {
      int until = fetches.size() + chunks;
      wiped.start();
      cluster.await("it copies", () -> fetches.size() >= until || wiped.count("log.refilled") > 0);
      wiped.machine.losePower();
    }
    wiped.start();
    awaitWhole();

    assertThat(wiped.<List<String>>read(it -> it.list())).noneMatch(it -> it.endsWith(".draft"));
  }
}
