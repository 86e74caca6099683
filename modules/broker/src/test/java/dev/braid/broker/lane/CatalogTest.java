package dev.braid.broker.lane;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicSettings;
import java.util.AbstractList;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class CatalogTest {
  private static final int TOPICS = 250;

  private int reads;

  /** Every lane makes these lookups at each change. */
  @Test
  void aLookupSearchesNoList() {
    List<TopicInfo> topics =
        counted(TOPICS, i -> new TopicInfo(1 + i, "t" + i, 1, TopicSettings.DEFAULT, 0));
    List<GroupInfo> groups =
        counted(
            2 * TOPICS, i -> new GroupInfo(1_000 + i, 1 + i % TOPICS, "g", GroupSettings.DEFAULT));
    Catalog catalog = new Catalog(new Command.Adopt(1, 2_000, topics, groups, List.of()));
    reads = 0;

    assertThat(catalog.topic(TOPICS).map(TopicInfo::name)).contains("t249");
    assertThat(catalog.topic(TOPICS + 1)).isEmpty();
    assertThat(catalog.group(1_499).map(GroupInfo::topic)).contains(TOPICS);
    assertThat(catalog.groupsOf(TOPICS)).map(GroupInfo::id).containsExactly(1_249, 1_499);
    assertThat(catalog.groupsOf(TOPICS + 1)).isEmpty();
    assertThat(reads).isZero();
  }

  private <T> List<T> counted(int size, IntFunction<T> items) {
    return new AbstractList<>() {
      @Override
      public T get(int index) {
        reads++;
        return items.apply(index);
      }

      @Override
      public int size() {
        return size;
      }
    };
  }
}
