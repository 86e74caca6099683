package dev.braid.broker.group;

import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.lead.Trace;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Stage;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** The sampled messages of one lane that one group has yet to handle. */
final class DeliveryTraces {
  /** A group that is further behind misses the later ones. */
  private static final int MOST = 12;

  private static final class Open {
    final Trace trace;
    final long offset;

    /** By the wall clock; 0 until its worker has been asked about it. */
    long sentMillis;

    Open(Trace trace, long offset) {
      this.trace = trace;
      this.offset = offset;
    }
  }

  private final LeaderContext context;
  private final List<Open> open = new ArrayList<>(0);

  DeliveryTraces(LeaderContext context) {
    this.context = context;
  }

  void onSaved(Trace trace, long offset) {
    if (open.size() < MOST) {
      open.add(new Open(trace, offset));
    }
  }

  /** Returns the offset to ask the worker about. Any others in the same page are dropped. */
  long onSent(Range range, Page page) {
    long asked = Reply.Deliver.UNTRACED;
    for (Iterator<Open> each = open.iterator(); each.hasNext(); ) {
      Open it = each.next();
      if (it.offset < page.from() || it.offset >= page.to() || !range.contains(it.trace.position)) {
        continue;
      }
      if (asked == Reply.Deliver.UNTRACED) {
        asked = it.offset;
        it.trace.end(Stage.GATE, context.nanos());
        it.sentMillis = context.node().loop().wallMillis();
      } else {
        each.remove();
      }
    }
    return asked;
  }

  void onProgress(Range range, long handled, List<Request.Progress.Traced> answers) {
    for (Iterator<Open> each = open.iterator(); each.hasNext(); ) {
      Open it = each.next();
      if (it.offset < handled && range.contains(it.trace.position)) {
        each.remove();
        finish(it, answers);
      }
    }
  }

  /** Nobody asks about one that is read from a backlog on disk. A returned slice has no answers. */
  private void finish(Open it, List<Request.Progress.Traced> answers) {
    for (Request.Progress.Traced answer : answers) {
      if (answer.offset() == it.offset && it.sentMillis != 0) {
        it.trace.add(Stage.WORKER, (answer.wallMillis() - it.sentMillis) * Clock.MILLISECOND);
        context.traces().finish(it.trace);
        return;
      }
    }
    if (it.sentMillis == 0) {
      it.trace.end(Stage.GATE, context.nanos());
      context.traces().finish(it.trace);
    }
  }
}
