import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.util.*;
import java.util.concurrent.ThreadLocalRandom;

/** A worker whose outputs differ at each call; or, with "seal", an operator of both topics. */
public class Forwarder {
  public static void main(String[] args) throws Exception {
    Braid braid = Braid.connect(args[0]);
    while (args[1].equals("seal")) {
      Thread.sleep(700);
      try {
        seal(braid.admin());
      } catch (RuntimeException refused) {
        System.out.println(refused);
      }
    }
    WorkerOptions options = WorkerOptions.DEFAULT.withConcurrency(Integer.parseInt(args[1]));
    braid
        .forwardingWorker("pay", "fraud", List.of("out"), options, Forwarder::handle)
        .stopped()
        .join();
  }

  /** An output's value is its input's, its call, its place in that call, and their number. */
  static void handle(Delivery delivery, Outputs outputs) throws Exception {
    Random random = ThreadLocalRandom.current();
    Message input = delivery.message();
    long call = random.nextLong();
    int count = 1 + random.nextInt(3);
    for (int i = 0; i < count; i++) {
      String value = "%s %d %d %d".formatted(new String(input.value()), call, i, count);
      outputs.forward("out", Message.of("k" + random.nextInt(3), input.subKey(), value.getBytes()));
    }
    Thread.sleep(random.nextInt(200) == 0 ? 300 : 0);
    if (random.nextInt(300) == 0) {
      throw new IllegalStateException("its outputs must not count");
    }
  }

  static void seal(Admin admin) {
    Random random = ThreadLocalRandom.current();
    ClusterView view = admin.cachedCluster();
    String topic = random.nextBoolean() ? "pay" : "out";
    List<LaneInfo> lanes = view.openLanes(view.topic(topic).orElseThrow().id());
    if (lanes.size() > 4) {
      admin.mergeLanes(lanes.stream().map(LaneInfo::id).toList());
    } else {
      admin.splitLane(lanes.get(random.nextInt(lanes.size())).id(), 2 + random.nextInt(2));
    }
    System.out.println("sealed " + topic);
  }
}
