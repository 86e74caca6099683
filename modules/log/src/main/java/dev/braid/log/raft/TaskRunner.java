package dev.braid.log.raft;

import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.impl.task.RaftNodeStatusAwareTask;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;

/**
 * Guard: MicroRaft's tasks log any exception and carry on, with their work half done. Only their
 * final {@code run} catches it, so the method that it wraps is called directly.
 */
final class TaskRunner {
  private static final MethodHandle DO_RUN = findDoRun();

  private TaskRunner() {}

  private static MethodHandle findDoRun() {
    try {
      return MethodHandles.privateLookupIn(RaftNodeStatusAwareTask.class, MethodHandles.lookup())
          .findVirtual(RaftNodeStatusAwareTask.class, "doRun", MethodType.methodType(void.class));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this is not the MicroRaft that the guards were written for", e);
    }
  }

  static void run(Runnable task, RaftNode node) throws Throwable {
    if (task instanceof RaftNodeStatusAwareTask catching && isActive(node.getStatus())) {
      DO_RUN.invokeExact(catching);
    } else {
      task.run();
    }
  }

  private static boolean isActive(RaftNodeStatus status) {
    return status != RaftNodeStatus.INITIAL && status != RaftNodeStatus.TERMINATED;
  }
}
