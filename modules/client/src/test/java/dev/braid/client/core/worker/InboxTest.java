package dev.braid.client.core.worker;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.FakeHost;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Calls that wait in an application's executor, which the simulator does not have. */
class InboxTest {
  private static final int NODE = 1;
  private static final long GRANT = 7;
  private static final long TIMEOUT_NANOS = 30 * SECOND;

  private final FakeHost host = new FakeHost();
  private final List<Request> reports = new ArrayList<>();
  private Inbox inbox = withBatchesOf(1);

  @Test
  void aGrantThatComesAgainForAnotherLaneIsReturnedWithNothingHandled() {
    deliverOneMessage();
    inbox.succeed(inbox.begin());
    reports.clear();

    inbox.assign(NODE, new Reply.Assign(GRANT, 1, 2, Range.ALL, 0, 0, 0, List.of()));
    pass(SECOND);

    assertThat(reports).containsOnly(new Request.Return(GRANT, 0));
  }

  @Test
  void aCallThatTimedOutInTheQueueIsNotMadeAfterItsSliceIsReturned() {
    deliverOneMessage();
    HandlerCall queued = inbox.begin();
    assertThat(queued.isLeased(host.now)).isTrue();

    pass(TIMEOUT_NANOS);

    assertThat(reports).hasAtLeastOneElementOfType(Request.Return.class);
    assertThat(queued.isLeased(host.now)).isFalse();
  }

  @Test
  void aCallThatHasWaitedToStartHasItsWholeTimeout() {
    deliverOneMessage();
    HandlerCall call = inbox.begin();
    pass(20 * SECOND);
    assertThat(inbox.start(call)).isTrue();

    pass(TIMEOUT_NANOS - 1);
    assertThat(reports).doesNotHaveAnyElementsOfTypes(Request.Return.class);
    pass(1);
    assertThat(reports).hasAtLeastOneElementOfType(Request.Return.class);
  }

  @Test
  void noCallBeginsInThePartOfALeaseThatIsKeptForVouching() {
    inbox.shortenLeasesBy(SECOND / 2);
    deliverOneMessage();
    host.now += 3 * SECOND / 2;
    assertThat(inbox.begin()).isNull();

    pass(0);
    assertThat(inbox.begin()).isNotNull();
  }

  /** Otherwise a close could take three timeouts. */
  @Test
  void noCallStartsOnceADrainHasTakenATimeout() {
    deliverOneMessage();
    inbox.cancel(inbox.begin());
    inbox.close();
    pass(20 * SECOND);
    HandlerCall call = inbox.begin();

    pass(20 * SECOND);

    assertThat(inbox.start(call)).isFalse();
  }

  @Test
  void aRecalledSliceIsReturnedThoughTheExecutorRejectsEveryCall() {
    deliverOneMessage();
    inbox.cancel(inbox.begin());
    inbox.revoke(NODE, GRANT);

    pass(TIMEOUT_NANOS);

    assertThat(reports).hasAtLeastOneElementOfType(Request.Return.class);
  }

  @Test
  void aWorkerThatIsClosingBeginsNothingNewBesideASlowCall() {
    deliverOneMessage();
    inbox.begin();
    pass(10 * SECOND);
    deliver(1, Message.of("shop", "another order", new byte[1]));

    inbox.close();

    assertThat(inbox.begin()).isNull();
  }

  @Test
  void norDoesOneThatIsPausing() {
    deliverOneMessage();
    inbox.begin();
    pass(10 * SECOND);
    deliver(1, Message.of("shop", "another order", new byte[1]));

    inbox.revokeAll();

    assertThat(inbox.begin()).isNull();
  }

  @Test
  void aSlowCallThatBeganAfterARecallDoesNotPutItOff() {
    deliverOneMessage();
    HandlerCall before = inbox.begin();
    deliver(1, Message.of("shop", "second order", new byte[1]));
    deliver(2, Message.of("shop", "third order", new byte[1]));
    inbox.revoke(NODE, GRANT);
    pass(SECOND);
    HandlerCall after = inbox.begin();
    pass(SECOND);
    inbox.succeed(before);

    assertThat(inbox.begin()).isNull();
    inbox.succeed(after);
    assertThat(reports).hasAtLeastOneElementOfType(Request.Return.class);
  }

  @Test
  void aRetryHasTheValueAndHeadersThatWereStored() {
    deliverOneMessage();
    inbox.succeed(inbox.begin());
    deliver(1, new Message("shop", "order", Map.of("iv", new byte[] {1}), new byte[] {7}));
    HandlerCall first = inbox.begin();
    Message changed = first.deliveries().get(0).message();
    changed.value()[0] = 0;
    changed.headers().remove("iv")[0] = 0;
    inbox.fail(first, new IllegalStateException());
    pass(SECOND);

    Message retried = inbox.begin().delivery(0).message();

    assertThat(retried.value()).containsExactly(7);
    assertThat(retried.headers().get("iv")).containsExactly(1);
  }

  /** A header of four bytes on the wire is a string, an array and an entry of a map. */
  @Test
  void theBufferBoundsDecodedMessagesToo() {
    inbox = withBatchesOf(10_000);
    deliverOneMessage();
    Map<String, byte[]> headers = new HashMap<>();
    IntStream.range(0, 128).forEach(i -> headers.put(Integer.toHexString(i), new byte[0]));
    for (int offset = 1; offset < 800; offset++) {
      deliver(offset, new Message("shop", "order" + offset, headers, new byte[0]));
    }

    long leastHeapEach = 128 * 64;
    assertThat(inbox.begin().size() * leastHeapEach).isBetween(leastHeapEach * 10, 1L << 20);
  }

  @Test
  void aRemoteCallThatTimesOutKeepsItsPlaceAndNoMessage() {
    deliverOneMessage();
    HandlerCall hung = inbox.begin();
    inbox.onCopied(hung);
    pass(TIMEOUT_NANOS);

    assertThat(inbox.heldBytes()).isZero();
    assertThat(hung.messages).isEmpty();
    assertThat(inbox.isStuck()).isTrue();
    inbox.succeed(hung);
    assertThat(inbox.isStuck()).isFalse();
  }

  @Test
  void aCallThatTimesOutKeepsNoPageOfItsSlice() {
    deliverOneMessage();
    HandlerCall hung = inbox.begin();
    deliver(1, Message.of("shop", "order", new byte[1_000]));
    pass(TIMEOUT_NANOS);

    assertThat(hung.messages.get(0).slice.pages.bytes()).isZero();
  }

  private Inbox withBatchesOf(int messages) {
    return new Inbox(
        host,
        new HandlerLimits(messages, 2, TIMEOUT_NANOS, 1 << 20),
        (node, request) -> reports.add(request));
  }

  private void deliverOneMessage() {
    inbox.assign(NODE, new Reply.Assign(GRANT, 1, 1, Range.ALL, 0, 0, 0, List.of()));
    pass(0);
    deliver(0, Message.of("shop", "order", new byte[1]));
  }

  private void deliver(long offset, Message message) {
    byte[] record = Records.encode(new MessageId(1, offset), message);
    byte[] items = new ByteWriter().varint(0).varint(0).bytes(record).finish();
    inbox.deliver(new Reply.Deliver(GRANT, new Page(1, offset, offset + 1, items), false));
  }

  /** Its leader keeps the lease fresh. */
  private void pass(long nanos) {
    host.now += nanos;
    inbox.lease(NODE, new Reply.Lease(host.now, List.of(GRANT), List.of(0)));
    inbox.tidy();
  }
}
