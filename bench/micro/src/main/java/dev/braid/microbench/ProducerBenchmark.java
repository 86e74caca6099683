package dev.braid.microbench;

import static dev.braid.protocol.Invariant.check;

import dev.braid.api.Address;
import dev.braid.client.core.Bootstrap;
import dev.braid.client.core.producer.MapFetcher;
import dev.braid.client.core.producer.ProducerCore;
import dev.braid.client.core.producer.Send;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;

/**
 * Takes a send from a producer's core to its acknowledgement, against stub nodes. With many
 * producers, each finds its state gone from the CPU's caches, as a small producer always does.
 */
public class ProducerBenchmark extends Defaults implements Loop {
  private static final int NODES = 6;
  private static final int LANES = 54;

  @Param({"1", "20000"})
  public int producers;

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Random random = new Random(1);
  private final byte[][] records =
      IntStream.range(0, 100).mapToObj(key -> record(1, "merchant-" + key)).toArray(byte[][]::new);
  private ProducerCore[] cores;
  private long unanswered;

  @Setup
  public void connect() {
    Host host = new Host(this, (address, listener) -> new Node(address.port(), listener), random);
    Bootstrap bootstrap = new Bootstrap(List.of(new Address("node", 1)), "");
    MapFetcher maps = new MapFetcher(host, bootstrap);
    cores = new ProducerCore[producers];
    for (int i = 0; i < producers; i++) {
      cores[i] = new ProducerCore(host, bootstrap, "orders", NODES);
      cores[i].start(maps, Clock.SECOND, problem -> check(problem.isEmpty(), "the map is fetched"));
      runTasks();
    }
  }

  @Benchmark
  public void sendUntilSaved() {
    unanswered++;
    cores[random.nextInt(producers)].send(new CountedSend(records[random.nextInt(records.length)]));
    runTasks();
    check(unanswered == 0, "the send is saved");
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private final class CountedSend extends Send {
    CountedSend(byte[] record) {
      super(record, Long.MAX_VALUE);
    }

    @Override
    protected void saved() {
      unanswered--;
    }

    @Override
    protected void failed(String reason) {
      throw new IllegalStateException(reason);
    }
  }

  /** Leads the log of its own number, and saves everything at once. */
  private final class Node implements Connection {
    private final int id;
    private final Listener client;

    Node(int id, Listener client) {
      this.id = id;
      this.client = client;
    }

    @Override
    public void send(byte[] frame) {
      Reply reply =
          switch (Request.CODEC.decode(frame)) {
            case Request.Append it -> new Reply.Saved(it.lane(), it.sequence(), it.digest(), 0);
            case Request.Call call -> new Reply.Answer(call.id(), map());
            default -> new Reply.Welcome(Limits.PROTOCOL_VERSION, id, 1, 0);
          };
      execute(() -> client.onFrame(this, Reply.CODEC.encode(reply)));
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void expedite() {}

    @Override
    public void close() {}
  }

  private static Result map() {
    List<Integer> nodes = IntStream.rangeClosed(1, NODES).boxed().toList();
    Routes routes =
        new Routes(
            IntStream.range(0, LANES)
                .mapToObj(
                    i ->
                        new Routes.ToLane(
                            Ids.of(i + 1, 1 + i % NODES), 0, Range.ALL.part(i, LANES)))
                .toList(),
            nodes.stream().map(id -> new Routes.ToLog(id, 1, id, List.of(id))).toList(),
            nodes.stream().map(id -> new Routes.ToNode(id, new Address("node", id))).toList());
    return new Result.TopicMap(1, TOPIC, List.of(), routes);
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  /** Time stands still, so no timer is ever due. */
  @Override
  public void schedule(long delayNanos, Runnable task) {}

  @Override
  public long nanos() {
    return Clock.SECOND;
  }

  @Override
  public long wallMillis() {
    return 0;
  }
}
