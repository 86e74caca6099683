import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * Each of eight lanes has one sub-key's backlog. Eight workers start, the first 2 s before the
 * rest. In the control, each lane's backlog is of 50 sub-keys.
 */
public class IdleWorkers {
  public static void main(String[] args) throws Exception {
    Kit kit = new Kit(args[0], 3);
    kit.admin.createTopic("payments", 8, TopicSettings.DEFAULT.withSplitting(false));
    Producer producer = kit.braid.producer("payments");
    for (LaneInfo lane : kit.openLanes("payments"))
      for (int i = 0; i < 1_500; i++)
        producer.send(
            Message.of(
                HiddenParked.keyIn(lane),
                "" + (args[1].equals("control") ? i % 50 : 0),
                new byte[1]));
    producer.flush();
    Kit.sleep(15_000);
    Map<Integer, Integer> calls = new ConcurrentSkipListMap<>();
    for (int i = 1; i <= 8; i++) {
      int worker = i;
      calls.put(worker, 0);
      kit.braid
          .worker(
              "payments",
              "ledger",
              it -> {
                Thread.sleep(10);
                calls.merge(worker, 1, Integer::sum);
              })
          .ready()
          .join();
      Kit.sleep(i == 1 ? 2_000 : 0);
    }
    Kit.within(45, () -> calls.values().stream().mapToInt(it -> it).sum() >= 12_000);
    Kit.say(kit.cli("group", "describe", "payments", "ledger"));
    Kit.end(
        calls.containsValue(0),
        "of 12000 messages, within 45 s the workers handled " + calls.values());
  }
}
