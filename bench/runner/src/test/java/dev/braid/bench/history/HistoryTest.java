package dev.braid.bench.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryTest {
  @Property
  void theCheckersOwnHashAgreesWithTheProtocols(@ForAll String key, @ForAll String subKey) {
    assertThat(Positions.of(key, subKey)).isEqualTo(Position.of(key, subKey));
  }

  @Test
  void everyRecordComesBackAndASubKeyStaysInOneShard(@TempDir Path folder) throws IOException {
    Random random = new Random(1);
    Set<Record> written = new HashSet<>();
    try (HistoryWriter writer = new HistoryWriter(folder, "test")) {
      for (int i = 0; i < 50_000; i++) {
        Send send =
            new Send(
                i % 40,
                random.nextLong(),
                i,
                -i,
                random.nextLong(),
                random.nextLong(),
                random.nextLong(),
                List.of(Send.Outcome.values()).get(i % 4),
                random.nextInt(),
                random.nextInt());
        Sighting sighting =
            new Sighting(
                i % 40,
                random.nextLong(),
                i % 3,
                i,
                random.nextLong(),
                random.nextLong(),
                random.nextLong(),
                random.nextLong(),
                random.nextInt(),
                random.nextInt());
        writer.record(send);
        writer.record(sighting);
        written.addAll(List.of(send, sighting));
      }
    }
    History history = new History(List.of(folder));
    Set<List<Long>> placements = new HashSet<>();
    for (int index = 0; index < History.SHARDS; index++) {
      long shard = index;
      History.read(
          history.shard(index),
          send -> {
            assertThat(written.remove(send)).isTrue();
            placements.add(List.of(send.order(), shard));
          },
          sighting -> {
            assertThat(written.remove(sighting)).isTrue();
            placements.add(List.of(sighting.order(), shard));
          });
    }
    assertThat(written).isEmpty();
    assertThat(placements).hasSize(40);
  }
}
