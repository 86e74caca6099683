package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.client.core.Call;
import dev.braid.client.core.Contact;
import dev.braid.client.core.worker.HandlerLimits;
import dev.braid.client.core.worker.PageInbox;
import dev.braid.client.core.worker.WorkerCore;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.SlicePages;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.world.Machine;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * A real worker of a group that makes calls of each batch, and repeats each until it is written.
 */
final class PageCopier implements WorkerCore.Owner {
  final Machine machine;
  private final Host host;
  private final Contact contact;
  private final PageInbox inbox;
  private final Function<List<SlicePages>, List<Operation>> callsOf;
  private int unanswered;

  PageCopier(Shop shop, String group, Function<List<SlicePages>, List<Operation>> callsOf) {
    int id = 1_000 + shop.cluster.clients().size();
    this.machine = shop.cluster.client("copier" + id);
    this.host = machine.boot();
    this.contact =
        new Contact(shop.cluster.nodes().stream().map(it -> it.machine().address()).toList(), "");
    this.callsOf = callsOf;
    var limits = new HandlerLimits(1, 1, 30 * SECOND, 32 << 20);
    var spec = new WorkerCore.Spec(id, "copier", Shop.TOPIC, group, GroupSettings.DEFAULT, limits);
    WorkerCore core = new WorkerCore(host, contact, spec, this);
    this.inbox = core.inbox().takeWholePages();
    host.loop().execute(() -> core.start(60 * SECOND, this::poll));
  }

  private void poll() {
    inbox.gather(64 << 10);
    if (unanswered == 0 && !inbox.isEmpty()) {
      PageInbox.Batch batch = inbox.take();
      List<Operation> calls = callsOf.apply(batch.parts());
      unanswered = calls.size();
      calls.forEach(it -> call(it, batch));
    }
    host.loop().schedule(20 * MILLISECOND, this::poll);
  }

  private void call(Operation call, PageInbox.Batch batch) {
    Call.start(
        host,
        contact,
        call,
        2 * SECOND,
        result -> {
          if (!(result instanceof Result.Written)) {
            host.loop().schedule(50 * MILLISECOND, () -> call(call, batch));
          } else if (--unanswered == 0) {
            inbox.confirm(batch);
          }
        });
  }

  @Override
  public void wake() {}

  @Override
  public void onStopped(Optional<Problem> problem) {
    throw new AssertionError("a copier stopped: " + problem);
  }
}
