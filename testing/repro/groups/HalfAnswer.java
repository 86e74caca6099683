import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.nio.file.*;
import java.util.*;

/**
 * The program of 'consume --exec' writes an ID, handles the message, and then ends the line with
 * its verdict. It is killed while it handles the fifth of ten. In the control it writes each line
 * whole.
 */
public class HalfAnswer {
  static final String PROGRAM =
      """
      while read -r line; do
        id=$(echo "$line" | grep -o '"id":"[^"]*' | cut -c 7-)
        value=$(echo "$line" | grep -o '"value":"[^"]*' | cut -c 10-)
        if [ "$1" != control ]; then printf %s "$id"; id=; fi
        if [ "$value" = "$2" ]; then kill -9 $$; fi
        if echo "$value" >>booked; then echo "$id"; else echo "$id retry the booking failed"; fi
      done
      """;

  public static void main(String[] args) throws Exception {
    Kit kit = new Kit(args[0], 3);
    kit.admin.createTopic("payments", 1, TopicSettings.DEFAULT);
    Files.writeString(Path.of("book.sh"), PROGRAM);
    Producer producer = kit.braid.producer("payments");
    for (int i = 1; i <= 10; i++)
      producer.send(Message.of("shop", "order", ("" + i).getBytes())).join();
    for (String killedAt : List.of("5", "never"))
      Kit.say(
          kit.cli(
              "consume",
              "payments",
              "--group",
              "ledger",
              "--idle",
              "6s",
              "--exec",
              "exec sh book.sh " + args[1] + " " + killedAt));
    Kit.say(kit.cli("group", "list"));
    List<String> booked = Files.readAllLines(Path.of("booked"));
    if (!booked.contains("10")) Kit.giveUp("it did not read to the end");
    Kit.end(
        new HashSet<>(booked).size() < 10, "of 10 saved messages, the program booked " + booked);
  }
}
