package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * What clients sent and saw, checked against promises 1 to 4. Each sub-key has one producer, so its
 * order is that of its IDs.
 *
 * @param delivered to one group, in the order of the calls to its handlers
 * @param stored read back from each lane, parents before children
 */
record History(
    Set<MessageId> acknowledged,
    Function<MessageId, Message> sent,
    List<Delivery> delivered,
    List<Delivery> stored,
    List<LaneInfo> lanes) {

  void check() {
    Map<MessageId, Delivery> places = new HashMap<>();
    for (Delivery message : stored) {
      if (places.put(message.id(), message) != null) {
        fail("%s is stored twice", message.id());
      }
    }
    checkSequence("stored", stored);

    Map<MessageId, Delivery> firsts = new LinkedHashMap<>();
    for (Delivery delivery : delivered) {
      Delivery place = places.get(delivery.id());
      if (place == null || place.lane() != delivery.lane() || place.offset() != delivery.offset()) {
        fail("%s was delivered from where it is not stored", delivery.id());
      }
      firsts.putIfAbsent(delivery.id(), delivery);
    }
    List<Delivery> firstDeliveries = new ArrayList<>(firsts.values());
    checkSequence("delivered", firstDeliveries);
    checkParentsFirst(firstDeliveries);
  }

  private void checkSequence(String how, List<Delivery> messages) {
    Set<MessageId> missing = new HashSet<>(acknowledged);
    Map<String, Long> lastBySubKey = new HashMap<>();
    for (Delivery delivery : messages) {
      Message expected = sent.apply(delivery.id());
      Message actual = delivery.message();
      if (!missing.remove(delivery.id())) {
        fail("%s was %s but never acknowledged", delivery.id(), how);
      } else if (!actual.key().equals(expected.key())
          || !actual.subKey().equals(expected.subKey())
          || !Arrays.equals(actual.value(), expected.value())) {
        fail("%s was %s with the wrong contents", delivery.id(), how);
      }
      Long last = lastBySubKey.put(actual.subKey(), delivery.id().counter());
      if (last != null && last > delivery.id().counter()) {
        fail("%s was %s out of order, after %d", delivery.id(), how, last);
      }
    }
    assertThat(missing.stream().limit(10)).as("%d were never %s", missing.size(), how).isEmpty();
  }

  private void checkParentsFirst(List<Delivery> deliveries) {
    Map<Long, List<Long>> parents = new HashMap<>();
    lanes.forEach(lane -> parents.put(lane.id(), lane.parents()));
    Set<Long> over = new HashSet<>();
    for (Delivery delivery : deliveries) {
      if (over.contains(delivery.lane())) {
        fail("%s of lane %d was delivered after a descendant's", delivery.id(), delivery.lane());
      }
      List<Long> ancestors = new ArrayList<>(parents.get(delivery.lane()));
      while (!ancestors.isEmpty()) {
        long ancestor = ancestors.removeLast();
        if (over.add(ancestor)) {
          ancestors.addAll(parents.get(ancestor));
        }
      }
    }
  }
}
