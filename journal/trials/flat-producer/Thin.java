package dev.braid.client;

import dev.braid.client.core.Contact;
import dev.braid.client.core.producer.MapFetcher;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.*;
import dev.braid.protocol.port.*;
import dev.braid.protocol.wire.*;
import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.stream.IntStream;

/**
 * The CPU of 4,000 thin producers with no sockets, on one thread and a made-up clock. Each sends 75
 * messages a second, which are answered after 10 ms. Arguments: nodes and lanes.
 */
public class Thin implements Loop {
  record Timer(long at, Runnable task) {}

  final Queue<Runnable> tasks = new ArrayDeque<>();
  final Queue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::at));
  final Queue<Timer> answers = new ArrayDeque<>();
  Result map;
  long now = 1L << 50;

  public void execute(Runnable task) {
    tasks.add(task);
  }

  public void schedule(long delay, Runnable task) {
    timers.add(new Timer(now + delay, task));
  }

  public long nanos() {
    return now;
  }

  public long wallMillis() {
    return 0;
  }

  record Node(Thin loop, int id, Connection.Listener client) implements Connection {
    public void send(byte[] frame) {
      Request request = Request.CODEC.decode(frame);
      if (request instanceof Request.Relay relay) {
        request = Request.CODEC.decode(relay.request());
      }
      if (request instanceof Request.Hello) {
        answer(new Reply.Welcome(Limits.PROTOCOL_VERSION, id, 1, 0));
      } else if (request instanceof Request.Call) {
        answer(new Reply.Answer(1, loop.map));
      } else if (request instanceof Request.Appends appends) {
        for (AppendsReader it = appends.reader(); it.next(); ) {
          answer(Reply.Acks.of(it.lane(), it.sequence(), it.digest(), false));
        }
      }
    }

    void answer(Reply reply) {
      byte[] frame = Reply.CODEC.encode(reply);
      loop.answers.add(new Timer(loop.now + 10 * MILLISECOND, () -> client.onFrame(this, frame)));
    }

    public boolean isWritable() {
      return true;
    }

    public void expedite() {}

    public void close() {}
  }

  void turn() {
    now += MILLISECOND;
    for (Queue<Timer> due : List.of(answers, timers)) {
      while (!due.isEmpty() && due.peek().at <= now) {
        due.remove().task.run();
      }
    }
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  static Routes routes(int nodes, int lanes) {
    List<Integer> ids = IntStream.rangeClosed(1, nodes).boxed().toList();
    return new Routes(
        IntStream.range(0, lanes)
            .mapToObj(
                i -> new Routes.ToLane(Ids.of(1 + i, 1 + i % nodes), 0, Range.ALL.part(i, lanes)))
            .toList(),
        ids.stream().map(i -> new Routes.ToLog(i, 1, i, List.of(i))).toList(),
        ids.stream().map(i -> new Routes.ToNode(i, new Address("node", i))).toList());
  }

  static long heap() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  public static void main(String[] args) {
    Thin loop = new Thin();
    Routes routes = routes(Integer.parseInt(args[0]), Integer.parseInt(args[1]));
    loop.map = new Result.TopicMap(1, 1, List.of(), routes);
    Random random = new Random(1);
    Host host = new Host(loop, (to, client) -> new Node(loop, to.port(), client), random);
    Contact contact = new Contact(List.of(new Address("node", 1)), "");
    MapFetcher maps = new MapFetcher(host, contact);
    long heap = heap();
    Producer[] all = new Producer[4_000];
    Set<OpenProducer> open = new HashSet<>();
    Arrays.setAll(
        all,
        i -> new BufferedProducer(host, maps, contact, "t", 1 + i, ProducerOptions.DEFAULT, open));
    IntStream.range(0, 100_000).forEach(i -> loop.turn());
    System.out.printf(
        "idle: %d bytes, %d timers;", (heap() - heap) / all.length, loop.timers.size());
    Message[] messages = new Message[4096];
    byte[] value = new byte[300];
    Arrays.setAll(messages, i -> Message.of("merchant-" + i, "order-" + i, value));
    long[] rounds = new long[9];
    for (int round = 0; round < rounds.length; round++) {
      long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      for (int i = 0; i < 150_000; i++) {
        all[random.nextInt(all.length)].send(messages[i & 4095]);
        if (i % 300 == 0) {
          loop.turn();
        }
      }
      rounds[round] =
          (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start) / 150_000;
    }
    var last = all[0].send(messages[0]);
    IntStream.range(0, 20).forEach(i -> loop.turn());
    Objects.requireNonNull(last.getNow(null), "sends are saved");
    Arrays.sort(rounds);
    System.out.printf(" a message: median %d ns, least %d%n", rounds[4], rounds[0]);
  }
}
