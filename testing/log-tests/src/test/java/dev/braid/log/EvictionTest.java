package dev.braid.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.log.store.Archive;
import dev.braid.log.store.Checkpoint;
import dev.braid.protocol.port.Folder;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What is dropped from the page cache behind a flood. Ordinary traffic before it must stay. */
class EvictionTest {
  private static final long MB = 1 << 20;

  private record Evicted(String file, long from, long to) {}

  private final List<Evicted> evicted = new ArrayList<>();
  private final Archive archive = new Archive(folder(), null, Checkpoint.genesis(List.of()), null);

  @Test
  void onlyTheLastFewMegabytesOfAFloodAreDropped() {
    archive.evict(3, 40 * MB);

    assertThat(evicted).containsExactly(new Evicted(Segment.logFile(3), 36 * MB, 40 * MB));
  }

  @Test
  void aFloodThatGoesOnInANewSegmentDropsTheEndOfTheOldOneAndItsIndex() {
    archive.evict(3, 40 * MB);
    evicted.clear();
    archive.evict(4, MB);

    assertThat(evicted)
        .containsExactly(
            new Evicted(Segment.logFile(3), 36 * MB, Long.MAX_VALUE),
            new Evicted(Segment.indexFile(3), 0, Long.MAX_VALUE),
            new Evicted(Segment.logFile(4), 0, MB));
  }

  private Folder folder() {
    return (Folder)
        Proxy.newProxyInstance(
            Folder.class.getClassLoader(),
            new Class<?>[] {Folder.class},
            (_, method, args) -> {
              assertThat(method.getName()).isEqualTo("evict");
              return evicted.add(new Evicted((String) args[0], (Long) args[1], (Long) args[2]));
            });
  }
}
