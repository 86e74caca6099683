package dev.braid.bench.load;

import dev.braid.bench.driver.Clients;
import dev.braid.bench.driver.Targets;
import dev.braid.bench.history.HistoryWriter;
import dev.braid.bench.history.Json;
import dev.braid.bench.history.Time;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * A process that generates or consumes. It takes an {@link Instruction} a line, answers with a
 * {@link Status} a few times a second once its clients are connected, and ends when its input does.
 */
public final class Agent {
  public static final String GENERATOR = "generator";
  public static final String CREW = "crew";
  public static final String STATUS_PREFIX = "status ";

  private static final long STATUS_EVERY = 250 * Time.MILLISECOND;

  private Agent() {}

  /** Takes the plan's file, the history's folder, the role, its index and a number of threads. */
  public static void main(String[] args) throws IOException {
    Thread.setDefaultUncaughtExceptionHandler(
        (_, failure) -> {
          failure.printStackTrace();
          Runtime.getRuntime().halt(1);
        });
    // Ctrl-C reaches every process of a run, which then needs this one to finish its history.
    Runtime.getRuntime().addShutdownHook(new Thread(new CompletableFuture<>()::join));
    Plan plan = Json.read(Files.readString(Path.of(args[0])), Plan.class);
    int index = Integer.parseInt(args[3]);
    Clients clients =
        Targets.find(plan.target())
            .clients(plan.workload(), plan.endpoint(), Integer.parseInt(args[4]));
    HistoryWriter history = new HistoryWriter(Path.of(args[1]), args[2] + "-" + index);
    CompletableFuture<List<Role>> connected = new CompletableFuture<>();
    Thread.ofPlatform()
        .name("status")
        .daemon()
        .start(
            () -> {
              List<Role> roles =
                  args[2].equals(CREW)
                      ? List.of(new Crew(plan, index, clients, history))
                      : IntStream.iterate(
                              index,
                              next -> next < plan.generators(),
                              next -> next + plan.generatorProcesses())
                          .<Role>mapToObj(next -> new Generator(plan, next, clients, history))
                          .toList();
              connected.complete(roles);
              while (true) {
                report(roles);
                Time.sleep(STATUS_EVERY);
              }
            });
    BufferedReader input =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line; (line = input.readLine()) != null; ) {
      Instruction instruction = Json.read(line, Instruction.class);
      List<Role> roles = connected.join();
      switch (instruction.verb()) {
        case START -> start(roles, new RunClock(instruction.nanos()));
        case FINISH -> finish(roles, history);
        default -> roles.getFirst().obey(instruction);
      }
    }
    Runtime.getRuntime().halt(1);
  }

  /**
   * By the middle of the warm-up the clients have made their connections. One collection then makes
   * them old, and no later one has to copy them.
   */
  private static void start(List<Role> roles, RunClock clock) {
    roles.forEach(role -> role.start(clock));
    Thread.startVirtualThread(
        () -> {
          clock.sleepUntil(clock.now() / 2);
          System.gc();
        });
  }

  private static synchronized void finish(List<Role> roles, HistoryWriter history) {
    roles.forEach(Role::finish);
    history.close();
    report(roles);
    Runtime.getRuntime().halt(0);
  }

  private static synchronized void report(List<Role> roles) {
    System.out.println(
        STATUS_PREFIX
            + Json.write(roles.stream().map(Role::status).reduce(Status.NONE, Status::plus)));
  }
}
