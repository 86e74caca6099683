import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.nio.file.*;
import java.util.*;

/**
 * A group's only worker is 'consume --exec', with a concurrent program. Each of 20 orders has a
 * quick event and then one of 12 s. consume is paused for 4 s during the second ones (1 s in the
 * control).
 */
public class ExecPaused {
  static final String PROGRAM =
      """
      import json, os, sys, threading
      log = os.open("calls", os.O_WRONLY | os.O_APPEND)
      def answer(m):
          os.write(log, f"end {m['sub_key']} {m['value']}\\n".encode())
          os.write(1, (m["id"] + "\\n").encode())
      for line in sys.stdin:
          m = json.loads(line)
          os.write(log, f"begin {m['sub_key']} {m['value']}\\n".encode())
          threading.Timer(12 if m["value"] == "refunded" else 0, answer, [m]).start()
      """;

  public static void main(String[] args) throws Exception {
    Kit kit = new Kit(args[0], 3);
    kit.admin.createTopic("payments", 1, TopicSettings.DEFAULT.withSplitting(false));
    Files.writeString(Path.of("program.py"), PROGRAM);
    Files.writeString(Path.of("calls"), "");
    Producer producer = kit.braid.producer("payments");
    for (int i = 0; i < 100; i++)
      producer.send(Message.of("shop", "early-" + i, "paid".getBytes()));
    for (int i = 0; i < 20; i++)
      for (String event : List.of("paid", "refunded"))
        producer.send(Message.of("shop", "order-" + i, event.getBytes()));
    Process consume =
        kit.spawn(
            "consume", "consume", "payments", "--group", "ledger", "--exec", "python3 program.py");
    if (!Kit.within(60, () -> ExecSigterm.calls().contains("begin order-19 refunded")))
      Kit.giveUp("no deliveries");
    new ProcessBuilder("kill", "-STOP", "" + consume.pid()).start().waitFor();
    Kit.sleep(args[1].equals("control") ? 1_000 : 4_000);
    new ProcessBuilder("kill", "-CONT", "" + consume.pid()).start().waitFor();
    if (!Kit.within(
        60, () -> kit.cursors("ledger").values().stream().anyMatch(it -> it.lagMessages() == 0)))
      Kit.giveUp("it did not read to the end");

    Map<String, List<String>> events = new TreeMap<>();
    Set<String> unanswered = new HashSet<>(), doubled = new HashSet<>();
    for (String line : ExecSigterm.calls()) {
      String[] it = line.split(" ");
      if (it[0].equals("end")) unanswered.remove(it[1]);
      else if (it[1].startsWith("order")) {
        events.computeIfAbsent(it[1], _ -> new ArrayList<>()).add(it[2]);
        if (!unanswered.add(it[1])) doubled.add(it[1]);
      }
    }
    long stale = events.values().stream().filter(it -> it.getLast().equals("paid")).count();
    Kit.end(
        doubled.size() + stale > 0,
        "of 20 orders, "
            + doubled.size()
            + " had two messages unanswered at once, and "
            + stale
            + " ended on the older one; the last got "
            + events.get("order-19"));
  }
}
