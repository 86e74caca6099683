package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Range;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The checker must be able to fail. A and B share a sub-key; C is in their lane's grandchild. */
class HistoryTest {
  private static final Delivery A = at(0, 1, 0);
  private static final Delivery B = at(1, 1, 1);
  private static final Delivery C = at(2, 3, 0);
  private static final List<Delivery> ALL = List.of(A, B, C);

  @Test
  void redeliveryIsAllowed() {
    check(List.of(A, B, A, B, C), ALL);
  }

  @Test
  void eachBrokenPromiseIsCaught() {
    Delivery altered = new Delivery(C.id(), Message.of("k", "1", new byte[1]), 3, 0, 0, 1, 0);
    refuse(List.of(A, C), ALL, "never delivered");
    refuse(ALL, List.of(A, B), "never stored");
    refuse(List.of(B, A, C), ALL, "delivered out of order");
    refuse(ALL, List.of(B, A, C), "stored out of order");
    refuse(ALL, List.of(A, B, C, at(2, 3, 1)), "stored twice");
    refuse(List.of(A, B, at(2, 3, 1)), ALL, "where it is not stored");
    refuse(ALL, List.of(A, B, C, at(3, 3, 1)), "never acknowledged");
    refuse(List.of(A, B, altered), ALL, "wrong contents");
    refuse(List.of(A, C, B), ALL, "after a descendant's");
  }

  private static void refuse(List<Delivery> delivered, List<Delivery> stored, String complaint) {
    assertThatThrownBy(() -> check(delivered, stored)).hasMessageContaining(complaint);
  }

  private static void check(List<Delivery> delivered, List<Delivery> stored) {
    List<LaneInfo> lanes = List.of(lane(1), lane(2, 1L), lane(3, 2L));
    new History(Set.of(A.id(), B.id(), C.id()), HistoryTest::sent, delivered, stored, lanes)
        .check();
  }

  private static Message sent(MessageId id) {
    return Message.of("k", "" + id.counter() / 2, new byte[0]);
  }

  private static Delivery at(long counter, long lane, long offset) {
    MessageId id = new MessageId(1, counter);
    return new Delivery(id, sent(id), lane, offset, 0, 1, 0);
  }

  private static LaneInfo lane(long id, Long... parents) {
    return new LaneInfo(id, 1, Range.ALL, 0, List.of(parents), null);
  }
}
