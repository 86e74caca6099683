import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;

/**
 * Opens 1,100 producers, or as many silent sockets to each node, and keeps them for 20 s. Meanwhile
 * another client writes enough to need new segments. Ends with 0 if each of those writes was saved
 * within 5 s, and read in order.
 */
void main(String[] arguments) throws Exception {
  Braid steady = Braid.connect(arguments[0]);
  Set<MessageId> read = ConcurrentHashMap.newKeySet();
  Map<String, Integer> last = new ConcurrentHashMap<>();
  AtomicInteger disordered = new AtomicInteger();
  steady
      .worker(
          "steady",
          "ledger",
          delivery -> {
            if (read.add(delivery.id())) {
              int number = ByteBuffer.wrap(delivery.message().value()).getInt();
              Integer before = last.put(delivery.message().key(), number);
              disordered.addAndGet(before == null || before + 40 == number ? 0 : 1);
            }
          })
      .ready()
      .join();
  Producer producer = steady.producer("steady");
  producer.ready().join();

  FutureTask<Object> crowd = new FutureTask<>(() -> crowd(arguments[0], arguments[1]));
  Thread.ofPlatform().start(crowd);
  AtomicLong longest = new AtomicLong();
  int sent = 0;
  for (; !crowd.isDone(); sent++, Thread.sleep(10)) {
    long began = System.nanoTime();
    byte[] value = ByteBuffer.allocate(20_000).putInt(sent).array();
    producer
        .send(Message.of("shop-" + sent % 40, "order", value))
        .whenComplete((_, _) -> longest.accumulateAndGet(System.nanoTime() - began, Math::max));
  }
  crowd.get();
  for (int waits = 0; read.size() < sent && waits < 450; waits++) {
    Thread.sleep(100);
  }
  long millis = longest.get() / 1_000_000;
  IO.println(
      "%d sent, %d read, %s out of order; longest write %d ms"
          .formatted(sent, read.size(), disordered, millis));
  System.exit(read.size() == sent && disordered.get() == 0 && millis <= 5_000 ? 0 : 1);
}

List<Object> crowd(String seeds, String kind) throws Exception {
  Thread.sleep(10_000);
  Braid braid = Braid.connect(seeds);
  List<Object> held = new ArrayList<>();
  for (int i = 0; i < 1_100; i++, Thread.sleep(10)) {
    if (kind.equals("sockets")) {
      for (Address node : Address.parseAll(seeds)) {
        held.add(new Socket(node.host(), node.port()));
      }
    } else {
      Producer producer = braid.producer("crowded");
      for (int key = 0; key < 12; key++) {
        producer.send(Message.of("shop-" + key, "order-" + i, new byte[10]));
      }
    }
  }
  Thread.sleep(20_000);
  return held;
}
