// ./braid java journal/trials/forwarding/Speed.java SEEDS forward|producer BYTES COUNT RATE
//
// Sends COUNT inputs of uneven keys, each of which makes one output of BYTES. With a RATE of 0 they
// are
// a backlog, and it prints outputs a second. Otherwise it prints the time from a send to its
// output's delivery.
// "producer" is the other way to do it: the handler sends its batch, and waits for the receipts.
import dev.braid.client.*;
import dev.braid.protocol.model.*;

void main(String[] args) throws Exception {
  int bytes = Integer.parseInt(args[2]);
  int count = Integer.parseInt(args[3]);
  int rate = Integer.parseInt(args[4]);
  String in = "in-" + System.nanoTime();
  String out = in.replace("in-", "out-");
  long[] sentAt = new long[count];
  long[] delays = new long[count];
  var done = new CountDownLatch(count);
  var wrong = new AtomicInteger();
  var latest = new HashMap<String, Integer>();
  try (Braid braid = Braid.builder().seeds(Address.parseAll(args[0])).threads(3).build()) {
    List.of(in, out).forEach(it -> braid.admin().createTopic(it, 8, TopicSettings.DEFAULT));
    braid
        .batchWorker(
            out,
            "reader",
            WorkerOptions.DEFAULT,
            batch -> {
              for (Delivery it : batch) {
                int number = ByteBuffer.wrap(it.message().value()).getInt();
                Integer before =
                    latest.put(it.message().key() + " " + it.message().subKey(), number);
                wrong.addAndGet(before != null && before >= number ? 1 : 0);
                delays[number] = System.nanoTime() - sentAt[number];
                done.countDown();
              }
            })
        .ready()
        .join();
    if (rate > 0) {
      start(braid, args[1], in, out, bytes);
      Thread.sleep(1000);
    }
    var random = new Random();
    try (Producer producer = braid.producer(in)) {
      producer.ready().join();
      long began = System.nanoTime();
      for (int i = 0; i < count; i++) {
        sentAt[i] = rate == 0 ? began : began + i * 1_000_000_000L / rate;
        LockSupport.parkNanos(sentAt[i] - System.nanoTime());
        String merchant = "merchant-" + (int) Math.pow(1000, random.nextDouble());
        producer.send(
            Message.of(
                merchant,
                "order-" + random.nextInt(50),
                ByteBuffer.allocate(100).putInt(i).array()));
      }
    }
    long began = System.nanoTime();
    if (rate == 0) {
      start(braid, args[1], in, out, bytes);
    }
    done.await();
    double seconds = (System.nanoTime() - began) / 1e9;
    long[] warm = Arrays.stream(delays).skip(count / 2).sorted().toArray();
    IO.println(
        String.join(" ", Arrays.asList(args).subList(1, 5))
            + ": "
            + (rate == 0
                ? "%.0f a second, %.1f MB/s"
                    .formatted(count / seconds, count / seconds * bytes / 1e6)
                : "p50 %.1f ms, p99 %.1f ms"
                    .formatted(warm[warm.length / 2] / 1e6, warm[warm.length * 99 / 100] / 1e6))
            + ", "
            + wrong
            + " repeated or out of order");
    List.of(in, out).forEach(braid.admin()::deleteTopic);
  }
}

void start(Braid braid, String way, String in, String out, int bytes) {
  UnaryOperator<Message> output =
      it -> Message.of(it.key(), it.subKey(), Arrays.copyOf(it.value(), bytes));
  if (way.equals("forward")) {
    braid
        .forwardingBatchWorker(
            in,
            "fraud",
            List.of(out),
            WorkerOptions.DEFAULT,
            (batch, outputs) -> {
              for (int i = 0; i < batch.size(); i++) {
                outputs.get(i).forward(out, output.apply(batch.get(i).message()));
              }
            })
        .ready()
        .join();
  } else {
    Producer producer = braid.producer(out);
    braid
        .batchWorker(
            in,
            "fraud",
            WorkerOptions.DEFAULT,
            batch ->
                batch.stream()
                    .map(it -> producer.send(output.apply(it.message())))
                    .toList()
                    .forEach(CompletableFuture::join))
        .ready()
        .join();
  }
}
