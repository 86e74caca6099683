package dev.braid.client;

import dev.braid.client.core.FakeHost;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.wire.AppendsReader;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Reply;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * What a backlog of 370,000 sends in 333 producers costs the collector. Compile it against the
 * client's test classes. With "callbacks", each send holds as many objects as the benchmark's do.
 */
public class Pauses {
  record Event(long at, long order, int key) {}

  static volatile Object garbage;

  public static void main(String[] args) {
    boolean callbacks = args[0].equals("callbacks");
    List<FakeHost> fakes = new ArrayList<>();
    List<Producer> producers = new ArrayList<>();
    for (int i = 0; i < 333; i++) {
      FakeHost fake = new FakeHost();
      LaneConnection wire = new LaneConnection(fake);
      Producer producer = wire.connect(ProducerOptions.DEFAULT);
      producer.send(Message.of("sale", "first", new byte[1]));
      fake.runTasks();
      AppendsReader first = wire.frames.get(0).reader();
      first.next();
      wire.answer(new Reply.Refused(LaneConnection.LANE, 0, 0, new Refusal.Busy("full")));
      fakes.add(fake);
      producers.add(producer);
    }
    System.gc();
    for (int i = 0; i < 370_000; i++) {
      Producer producer = producers.get(i % 333);
      String subKey = "order-" + i;
      var sent = producer.send(Message.of("sale", subKey, new byte[300]));
      if (callbacks) {
        Event event = new Event(i, i, i);
        long a = i, b = i;
        Consumer<Object> receipt = it -> garbage = List.of(event, a, b, producer);
        sent.whenComplete((id, failure) -> receipt.accept(subKey));
      }
      fakes.get(i % 333).runTasks();
    }
    GarbageCollectorMXBean young =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .filter(it -> it.getName().contains("Scavenge"))
            .findFirst()
            .orElseThrow();
    for (int collections = 0; collections < 2; collections++) {
      long count = young.getCollectionCount();
      long millis = young.getCollectionTime();
      while (young.getCollectionCount() == count) {
        garbage = new byte[100_000];
      }
      System.out.print(young.getCollectionTime() - millis + " ms, ");
    }
    System.gc();
    long used = Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    System.out.println(
        (used >> 20) + " MB live in " + producers.size() + " producers of " + fakes.size());
  }
}
