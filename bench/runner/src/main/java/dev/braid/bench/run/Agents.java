package dev.braid.bench.run;

import dev.braid.bench.driver.JvmFlags;
import dev.braid.bench.history.Json;
import dev.braid.bench.history.Time;
import dev.braid.bench.load.Agent;
import dev.braid.bench.load.Instruction;
import dev.braid.bench.load.Plan;
import dev.braid.bench.load.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;

/** This machine's share of the generator and worker processes. */
final class Agents {
  private static final long CONNECTING = 300 * Time.SECOND;
  private static final Duration FINISHING = Duration.ofMinutes(2);

  private final List<Child> all = new ArrayList<>();
  private final List<Child> generators = new ArrayList<>();
  private final Map<String, Status> latest = new ConcurrentHashMap<>();
  private final Workspace workspace;
  private final Plan plan;
  private final Path planFile;

  Agents(Workspace workspace, Plan plan, int share, int shares) throws IOException {
    this.workspace = workspace;
    this.plan = plan;
    planFile = Files.writeString(workspace.root().resolve("plan.json"), Json.write(plan));
    for (int index = share; index < plan.generatorProcesses(); index += shares) {
      generators.add(start(Agent.GENERATOR, index, plan.generatorProcesses()));
    }
    all.addAll(generators);
    for (int index = share; index < plan.crews(); index += shares) {
      all.add(start(Agent.CREW, index, plan.crews()));
    }
  }

  private Child start(String role, int index, int count) {
    double rate = plan.workload().peakRate() / count;
    int threads = Math.clamp((long) Math.ceil(rate / 15_000), 1, 6);
    String name = role + "-" + index;
    List<String> arguments = jvmFlags(rate);
    Collections.addAll(
        arguments,
        Agent.class.getName(),
        planFile.toString(),
        workspace.history().toString(),
        role,
        Integer.toString(index),
        Integer.toString(threads));
    return workspace.java(
        name,
        arguments,
        line -> {
          boolean isStatus = line.startsWith(Agent.STATUS_PREFIX);
          if (isStatus) {
            latest.put(name, Json.read(line.substring(Agent.STATUS_PREFIX.length()), Status.class));
          }
          return isStatus;
        });
  }

  /**
   * A pause of an agent would count against the broker. Little survives in one, so a large young
   * generation, touched in advance, makes collections both rare and short.
   */
  private static List<String> jvmFlags(double rate) {
    int heapMegabytes = Math.clamp((long) rate / 25, 256, 2048);
    String flags =
        """
        -XX:+UseParallelGC -XX:ParallelGCThreads=4 -XX:-UseAdaptiveSizePolicy
        -Xms%dm -Xmn%dm -Xmx8g -XX:InitialTenuringThreshold=1 -XX:MaxTenuringThreshold=1
        -XX:MetaspaceSize=256m -XX:SweeperThreshold=90 -XX:+ExitOnOutOfMemoryError
        -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages -XX:+UseCompactObjectHeaders
        -XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0 -XX:-UseTypeSpeculation
        -XX:FreqInlineSize=80 -XX:InlineSmallCode=800 -XX:MaxInlineLevel=6 -XX:CICompilerCount=3
        -XX:ThreadPriorityPolicy=1 -XX:CompilerThreadPriority=5
        -Dio.netty.leakDetection.level=disabled -Dbraid.log=warn
        """
            .formatted(heapMegabytes, heapMegabytes * 3 / 4);
    return JvmFlags.of(flags, "AGENT_JAVA_OPTS");
  }

  void awaitConnected() {
    for (long until = System.nanoTime() + CONNECTING;
        latest.size() < all.size();
        Time.sleep(50 * Time.MILLISECOND)) {
      requireAlive();
      if (System.nanoTime() > until) {
        throw new IllegalStateException(
            "the clients could not all connect; only those of " + latest.keySet() + " did");
      }
    }
  }

  void requireAlive() {
    for (Child agent : all) {
      agent
          .crash()
          .ifPresent(
              words -> {
                throw new IllegalStateException(words);
              });
    }
  }

  void tell(Instruction instruction) {
    all.forEach(agent -> agent.tell(Json.write(instruction)));
  }

  void tellOneGenerator(Instruction instruction, Random random) {
    generators.get(random.nextInt(generators.size())).tell(Json.write(instruction));
  }

  Status status() {
    return latest.values().stream().reduce(Status.NONE, Status::plus);
  }

  double cpuSeconds() {
    return all.stream().mapToDouble(Child::cpuSeconds).sum();
  }

  /** Returns once the history is written. */
  Status finish() {
    tell(Instruction.of(Instruction.Verb.FINISH, 0));
    for (Child agent : all) {
      if (!agent.awaitSuccess(FINISHING)) {
        throw new IllegalStateException(agent.crash().orElse("an agent did not finish"));
      }
    }
    return status();
  }
}
