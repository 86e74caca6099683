import dev.braid.client.*;
import dev.braid.protocol.model.*;

/** Asks where each lane ends, as every read does, until it is killed. Argument: the seeds. */
public class Locator {
  public static void main(String[] args) {
    Admin admin = Braid.connect(args[0]).admin();
    for (LaneInfo lane : admin.cluster().lanes()) {
      new Thread(() -> ask(admin, lane)).start();
    }
  }

  static void ask(Admin admin, LaneInfo lane) {
    while (true) {
      admin.locateTimes(lane.id(), 0, Long.MAX_VALUE);
    }
  }
}
