import dev.braid.client.*;
import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.model.*;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/** A team writes to a standby of its own, through Admin. Arguments: the seeds, and a mode. */
public class Standby {
  static final String NAME = "team-x.standby-00000001";
  static Admin admin;
  static ClusterView view;
  static long calls;

  public static void main(String[] args) throws Exception {
    String mode = args[1];
    admin = connect(args[0], "keys/team").admin();
    admin.createTopic(NAME, 1, TopicSettings.DEFAULT.withSplitting(false));
    view = admin.cluster();
    LaneInfo lane = view.openLanes(view.topic(NAME).orElseThrow().id()).get(0);
    if (mode.startsWith("names-")) {
      long named = mode.equals("names-no-lane") ? Ids.of(0, lane.log()) : lane.id();
      write(
          named,
          60,
          300,
          8,
          call -> {
            byte[] record =
                Records.encode(new MessageId(7, call), Message.of("k", "s", new byte[500_000]));
            return List.of(
                new StandbyWrite.Copy(
                    lane.id(),
                    1,
                    Range.ALL,
                    call,
                    call + 1,
                    List.of(call),
                    List.of(ByteSlice.of(record))));
          });
    } else {
      LongFunction<List<StandbyWrite>> emptyCopies =
          call -> {
            List<StandbyWrite> writes = new ArrayList<>();
            for (int i = 0; i < 4_000; i++) {
              long source = mode.equals("many-sources") ? 1 + call * 4_000 + i : 1;
              writes.add(
                  new StandbyWrite.Copy(
                      lane.id(), source, Range.only(0), 0, 1, List.of(), List.of()));
            }
            return writes;
          };
      write(lane.id(), 50, 0, 20, emptyCopies);
      NamedProducer other = connect(args[0], "keys/admin").namedProducer("payments", "outbox");
      var sends = new ArrayList<java.util.concurrent.CompletableFuture<?>>();
      for (int i = 1; i <= 100; i++) {
        sends.add(other.send(i, Message.of("k" + i, "s", new byte[1])));
      }
      TimeUnit.SECONDS.sleep(10);
      sends.removeIf(it -> it.isDone() && !it.isCompletedExceptionally());
      System.out.println(
          "another principal's named sends not saved after 10 s: " + sends.size() + " of 100");
      other.abort();
      write(lane.id(), 760, 0, 20, emptyCopies);
    }
    System.exit(0);
  }

  static Braid connect(String seeds, String credentials) {
    return Braid.builder().seeds(Address.parseAll(seeds)).credentials(Path.of(credentials)).build();
  }

  static void write(
      long lane, int upTo, int pauseMillis, int patience, LongFunction<List<StandbyWrite>> writes)
      throws InterruptedException {
    long began = System.nanoTime(), answeredAt = began;
    String last = "none";
    while (calls < upTo
        && System.nanoTime() - began < 110e9
        && System.nanoTime() - answeredAt < patience * 1e9) {
      try {
        admin.writeStandby(view, lane, NAME, writes.apply(calls));
        calls++;
        answeredAt = System.nanoTime();
        Thread.sleep(pauseMillis);
      } catch (BraidException e) {
        last = e.getMessage();
        Thread.sleep(200);
        try {
          view = admin.cachedCluster();
        } catch (BraidException stillSilent) {
          // The old view must do.
        }
      }
    }
    System.out.println(calls + " calls were taken; the last error: " + last);
  }
}
