import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.util.*;
import java.util.concurrent.locks.LockSupport;

/** A second client. Its words follow the seeds. */
class Side {
  public static void main(String[] words) throws Exception {
    Braid braid = Braid.connect(words[0]);
    if (words[1].equals("send")) send(braid, Arrays.stream(words).skip(2).toList());
    else alter(braid.admin(), Integer.parseInt(words[2]), Integer.parseInt(words[3]));
  }

  /** send TOPIC...: up to 500 small messages a second to each. */
  static void send(Braid braid, List<String> topics) throws Exception {
    List<Producer> producers = topics.stream().map(braid::producer).toList();
    for (int n = 0; ; n++, Thread.sleep(2)) {
      for (Producer it : producers) it.send(Message.of("k" + n, "s", new byte[100]));
    }
  }

  /**
   * alter RATE GROUPS: creates 8 empty topics with so many groups each, and then sets their
   * settings to what they are, at most so often a second in all. It prints a line for each such
   * command.
   */
  static void alter(Admin admin, int rate, int groups) {
    for (int i = 0; i < 8; i++) {
      String topic = "other" + i;
      new Thread(
              () -> {
                admin.createTopic(topic, 1, TopicSettings.DEFAULT);
                for (int n = 0; n < groups; n++)
                  admin.ensureGroup(topic, "g".repeat(190) + n, GroupSettings.DEFAULT);
                for (long due = System.nanoTime(); ; ) {
                  admin.alterTopic(topic, TopicSettings.DEFAULT);
                  System.out.println("altered");
                  LockSupport.parkNanos((due += 8_000_000_000L / rate) - System.nanoTime());
                }
              })
          .start();
    }
  }
}
