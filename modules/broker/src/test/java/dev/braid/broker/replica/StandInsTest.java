package dev.braid.broker.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.cluster.Client;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.wire.Reply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class StandInsTest {
  private static final Reply PAGE =
      new Reply.Deliver(1, new Page(1, 0, 1, new byte[1 << 20]), false);

  private final Queue<Runnable> toNode = new ArrayDeque<>();
  private final StandIns standIns = new StandIns(Runnable::run, toNode::add);
  private final Connected client = new Connected();

  @Test
  void aRequestKeepsWhatItsClientWasWhenItCame() {
    client.name = "relay-1";
    Client first = standIns.ofProducer(client);
    assertThat(standIns.ofProducer(client)).isSameAs(first);

    client.name = "relay-2";
    Client second = standIns.ofProducer(client);

    assertThat(first.claimedName()).isEqualTo("relay-1");
    assertThat(second.claimedName()).isEqualTo("relay-2");
    assertThat(second.principal()).isEqualTo("checkout");
  }

  @Test
  void pagesInTheQueueCountAgainstTheirWorker() {
    Client worker = standIns.ofWorker(client);

    assertThat(fill(worker)).isEqualTo(4);
    assertThat(client.replies).isEmpty();
    runNode();

    assertThat(client.replies).hasSize(4);
    assertThat(worker.isWritable()).isTrue();
  }

  @Test
  void allWorkersTogetherHaveALimit() {
    int pages = 0;
    for (int i = 0; i < 10; i++) {
      pages += fill(standIns.ofWorker(new Connected()));
    }

    assertThat(pages).isEqualTo(8);
  }

  @Test
  void aWorkerFollowsItsConnection() {
    Client worker = standIns.ofWorker(client);
    client.writable = false;
    worker.send(PAGE);
    runNode();
    assertThat(worker.isWritable()).isFalse();

    client.writable = true;
    standIns.tick();
    assertThat(worker.isWritable()).isTrue();
    assertThat(standIns.ofWorker(client)).isSameAs(worker);

    client.open = false;
    standIns.onChanged(client);
    assertThat(worker.isOpen()).isFalse();
  }

  /** A default would be right on the node's own loop, where most tests run, and wrong here. */
  @Test
  void aStandInAnswersEveryQuestionThatAClientDoes() {
    assertThat(standIns.ofWorker(client).getClass().getMethods())
        .noneMatch(it -> it.getDeclaringClass() == Client.class);
  }

  private static int fill(Client worker) {
    int pages = 0;
    for (; worker.isWritable(); pages++) {
      worker.send(PAGE);
    }
    return pages;
  }

  private void runNode() {
    while (!toNode.isEmpty()) {
      toNode.remove().run();
    }
  }

  private static final class Connected implements Client {
    final List<Reply> replies = new ArrayList<>();
    String name = "";
    boolean writable = true;
    boolean open = true;

    @Override
    public void send(Reply reply) {
      replies.add(reply);
    }

    @Override
    public String principal() {
      return "checkout";
    }

    @Override
    public String claimedName() {
      return name;
    }

    @Override
    public boolean isWritable() {
      return writable;
    }

    @Override
    public boolean isOpen() {
      return open;
    }
  }
}
