import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.nio.file.*;
import java.util.*;

/**
 * 'consume --exec' with default settings. Its program is quick at first, and then takes 0.6 s for a
 * message (0.1 s in the control). consume gets SIGTERM, and a second consume takes over.
 */
public class ExecSigterm {
  static final String PROGRAM =
      """
      import json, os, sys, time
      name, slow = sys.argv[1], float(sys.argv[2])
      def note(what, m):
          with open("calls", "a") as f: f.write(f"{name} {what} {m['sub_key']} {m['value']}\\n")
      for line in sys.stdin:
          m = json.loads(line)
          note("begin", m)
          time.sleep(slow if m["key"] == "shop" else 0)
          note("end", m)
          try: os.write(1, (m["id"] + "\\n").encode())
          except OSError: pass  # As Java's System.out does.
      """;

  public static void main(String[] args) throws Exception {
    Kit kit = new Kit(args[0], 3);
    kit.admin.createTopic("payments", 1, TopicSettings.DEFAULT.withSplitting(false));
    Files.writeString(Path.of("program.py"), PROGRAM);
    Files.writeString(Path.of("calls"), "");
    Producer producer = kit.braid.producer("payments");
    for (int i = 0; i < 300; i++) producer.send(Message.of("quick", "q" + i, "0".getBytes()));
    Process first =
        kit.spawn(
            "first",
            "consume",
            "payments",
            "--group",
            "ledger",
            "--exec",
            "echo $$ >program.pid; exec python3 program.py first "
                + (args[1].equals("control") ? 0.1 : 0.6));
    if (!Kit.within(60, () -> calls().size() == 600)) Kit.giveUp("no deliveries");
    for (int event = 1; event <= 3; event++)
      for (int i = 0; i < 128; i++)
        producer.send(Message.of("shop", "order-" + i, ("" + event).getBytes()));
    producer.flush();
    Kit.sleep(1_000);
    first.toHandle().destroy();
    Kit.say("SIGTERM");
    kit.spawn(
        "second",
        "consume",
        "payments",
        "--group",
        "ledger",
        "--exec",
        "python3 program.py second 0");
    Kit.say("consume ended with " + first.waitFor());
    int atExit = calls().size();
    long program = Long.parseLong(Files.readString(Path.of("program.pid")).strip());
    Kit.within(70, () -> !Files.exists(Path.of("/proc/" + program + "/fd/0")));
    Files.delete(Path.of("program.pid"));
    Kit.say("its program has ended");
    Kit.sleep(5_000);

    List<String> calls = calls();
    Map<String, Integer> newest = new HashMap<>();
    int orphaned = 0, late = 0;
    for (int i = 0; i < calls.size(); i++) {
      String[] it = calls.get(i).split(" ");
      int event = Integer.parseInt(it[3]);
      if (it[0].equals("first") && it[1].equals("end") && i >= atExit) {
        orphaned++;
        late += event < newest.get(it[2]) ? 1 : 0;
      }
      newest.merge(it[2], event, Math::max);
    }
    Kit.end(
        orphaned > 0,
        "the program handled "
            + orphaned
            + " messages after consume had ended, "
            + late
            + " of them after another worker had handled later events of the same order");
  }

  static List<String> calls() {
    try {
      return Files.readAllLines(Path.of("calls"));
    } catch (Exception e) {
      throw new RuntimeException(e);
    }
  }
}
