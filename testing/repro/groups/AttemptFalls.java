import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.util.*;
import java.util.concurrent.*;

/** One worker, no fault, and five payments that keep failing. The control has one. */
public class AttemptFalls {
  public static void main(String[] args) throws Exception {
    int bad = args[1].equals("control") ? 1 : 5;
    Kit kit = new Kit(args[0], 3);
    kit.admin.createTopic("payments", 1, TopicSettings.DEFAULT);
    Producer producer = kit.braid.producer("payments");
    for (int i = 0; i < 50; i++)
      producer.send(
          Message.of((i % 10 == 0 && i / 10 < bad ? "bad-" : "shop-") + i, "order", new byte[1]));
    producer.flush();
    Map<String, List<Integer>> seen = new ConcurrentSkipListMap<>();
    kit.braid
        .worker(
            "payments",
            "ledger",
            it -> {
              if (it.message().key().startsWith("bad")) {
                seen.computeIfAbsent(it.message().key(), _ -> new CopyOnWriteArrayList<>())
                    .add(it.attempt());
                throw new IllegalStateException("no such account");
              }
            })
        .ready()
        .join();
    Kit.sleep(12_000);
    if (seen.size() < bad) Kit.giveUp("no deliveries");
    int wrong = 0;
    for (var it : seen.entrySet()) {
      List<Integer> attempts = List.copyOf(it.getValue());
      Kit.say(it.getKey() + " came with attempt() " + attempts);
      wrong += attempts.getLast() == attempts.size() ? 0 : 1;
    }
    Kit.end(
        wrong > 0,
        "attempt() fell for " + wrong + " of " + bad + " failing messages, with no crash");
  }
}
