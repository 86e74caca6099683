package dev.braid.bench.load;

import dev.braid.bench.history.HistoryWriter;
import dev.braid.bench.history.Json;
import dev.braid.bench.history.Time;
import dev.braid.bench.target.Clients;
import dev.braid.bench.target.Targets;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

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
    Plan plan = Json.read(Files.readString(Path.of(args[0])), Plan.class);
    int index = Integer.parseInt(args[3]);
    Clients clients =
        Targets.find(plan.target())
            .clients(plan.workload(), plan.seeds(), Integer.parseInt(args[4]));
    HistoryWriter history = new HistoryWriter(Path.of(args[1]), args[2] + "-" + index);
    CompletableFuture<Role> connected = new CompletableFuture<>();
    Thread.ofPlatform()
        .name("status")
        .daemon()
        .start(
            () -> {
              Role role =
                  args[2].equals(GENERATOR)
                      ? new Generator(plan, index, clients, history)
                      : new Crew(plan, index, clients, history);
              connected.complete(role);
              while (true) {
                report(role);
                Time.sleep(STATUS_EVERY);
              }
            });
    BufferedReader input =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line; (line = input.readLine()) != null; ) {
      Instruction instruction = Json.read(line, Instruction.class);
      Role role = connected.join();
      switch (instruction.verb()) {
        case START -> role.start(new RunClock(instruction.nanos()));
        case FINISH -> finish(role, history);
        default -> role.obey(instruction);
      }
    }
    Runtime.getRuntime().halt(1);
  }

  private static synchronized void finish(Role role, HistoryWriter history) {
    role.finish();
    history.close();
    report(role);
    Runtime.getRuntime().halt(0);
  }

  private static synchronized void report(Role role) {
    System.out.println(STATUS_PREFIX + Json.write(role.status()));
  }
}
