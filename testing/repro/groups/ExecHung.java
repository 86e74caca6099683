import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.nio.file.*;
import java.util.*;

/**
 * The program of 'consume --exec' hangs on one of 100 merchants' payments, and consume is restarted
 * four times. The operator then skips that payment. In the control the program answers "retry".
 */
public class ExecHung {
  static final String PROGRAM =
      """
      import json, sys, time
      for line in sys.stdin:
          m = json.loads(line)
          if m["key"] != "shop-3":
              with open("booked", "a") as f: f.write(m["key"] + "\\n")
              print(m["id"], flush=True)
          elif sys.argv[1] == "control": print(m["id"], "retry no such account", flush=True)
          else: time.sleep(60)
      """;

  public static void main(String[] args) throws Exception {
    Kit kit = new Kit(args[0], 3);
    kit.admin.createTopic("payments", 1, TopicSettings.DEFAULT.withSplitting(false));
    Files.writeString(Path.of("program.py"), PROGRAM);
    Producer producer = kit.braid.producer("payments");
    List<MessageId> ids = new ArrayList<>();
    for (int i = 0; i < 100; i++)
      ids.add(producer.send(Message.of("shop-" + i, "order", new byte[1])).join());
    String[] consume = {
      "consume",
      "payments",
      "--group",
      "ledger",
      "--handler-timeout",
      "3s",
      "--idle",
      "4s",
      "--exec",
      "python3 program.py " + args[1]
    };
    for (int i = 0; i < 4; i++) Kit.say(kit.cli(consume));
    boolean named =
        (kit.cli("group", "describe", "payments", "ledger") + kit.cli("cluster", "health"))
            .contains("" + ids.get(3));
    String skipped = kit.cli("group", "skip", "payments", "ledger", "" + ids.get(3));
    Kit.say(kit.cli(consume));
    int booked = new HashSet<>(Files.readAllLines(Path.of("booked"))).size();
    Kit.end(
        !named || booked < 99,
        "describe and health "
            + (named ? "name" : "do not name")
            + " the message; "
            + booked
            + " of 99 others were handled; 'skip' answered: "
            + skipped);
  }
}
