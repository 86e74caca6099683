package dev.braid.broker.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.cluster.ReplyTarget;
import dev.braid.protocol.model.HandlerHealth;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.MemoryAccount;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import org.junit.jupiter.api.Test;

class GroupMembersTest implements Clock, ReplyTarget {
  private static final long WORKER = 7;

  private long now;

  @Test
  void aStaleStatusFromASilentWorkerIsAnswered() {
    GroupMembers members = new GroupMembers(this);
    members.onStatus(this, statusStamped(2));
    now += 10 * SECOND;
    members.onStatus(this, statusStamped(1));

    assertThat(members.member(WORKER)).isNull();
    assertThat(members.sizeSeenBy(WORKER)).isOne();
  }

  private static Request.Status statusStamped(long stamp) {
    return new Request.Status(
        1, "ledger", WORKER, "", stamp, true, HandlerHealth.UNKNOWN, 0, 0, 0, 0, 0, 1, 1);
  }

  @Override
  public long nanos() {
    return now;
  }

  @Override
  public long wallMillis() {
    return now / MILLISECOND;
  }

  @Override
  public void send(Reply reply) {}

  @Override
  public MemoryAccount memory() {
    throw new UnsupportedOperationException();
  }
}
