#!/usr/bin/env bash
# A handler aborts its worker, which has a backlog. The worker goes on beginning calls, for later
# messages of the same sub-key, until its loop gets round to the abort.
# Cases: trigger; control, which closes the worker instead.
first_port=24620
source "$(dirname "$0")/cluster.bash"
found 3
seq 50000 | ask produce payments --key shop --sub-key order >/dev/null || give_up "not saved"
cat >"$work/Abort.java" <<'JAVA'
import dev.braid.client.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

void main(String[] args) throws Exception {
  int late = 0;
  try (Braid braid = Braid.connect(args[0])) {
    for (int round = 0; round < 20; round++) {
      var calls = new AtomicInteger();
      var self = new CompletableFuture<Worker>();
      self.complete(braid.worker("payments", "g" + round, delivery -> {
        if (calls.incrementAndGet() == 2_000) {
          if (args[1].equals("control")) self.join().close(); else self.join().abort();
        }
      }));
      self.join().stopped().join();
      Thread.sleep(100);
      IO.print((calls.get() - 2_000) + " ");
      late += calls.get() - 2_000;
    }
  }
  IO.println("calls began after the worker was stopped");
  System.exit(late == 0 ? 0 : 1);
}
JAVA
"$braid" java "$work/Abort.java" "$seeds" "$case"
