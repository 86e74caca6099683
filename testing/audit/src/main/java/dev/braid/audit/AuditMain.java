package dev.braid.audit;

import dev.braid.audit.check.Checker;
import dev.braid.audit.check.Verdict;
import dev.braid.audit.drive.Driver;
import dev.braid.audit.history.History;
import dev.braid.protocol.model.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Records a run, or reads one, and checks it. */
@Command(
    name = "audit",
    showDefaultValues = true,
    description = "Checks what clients saw against the promises. Ends with 1 if one is broken.")
public final class AuditMain implements Callable<Integer> {
  @Parameters(paramLabel = "HISTORY", description = "Written if --seeds is given, or else read.")
  private Path file;

  @Option(names = "--seeds", description = "The cluster to put load on.")
  private String seeds;

  @Option(names = "--topic", description = "A topic that does not exist yet.")
  private String topic = "audit";

  @Option(names = "--seconds", description = "How long to send for.")
  private int seconds = 60;

  @Option(names = "--while", description = "After that, it goes on while this file exists.")
  private Path flag;

  @Option(
      names = "--faults",
      description = "Read at the end. Each line is: UNIX-MILLIS SECONDS NAME [FAILED-NODE...]")
  private Path faults;

  // Off, since it leaves promises 5 and 6 unjudged. A crowded machine fails them whatever Braid
  // does, so turn it on there. See journal/audit.md.
  @Option(names = "--untimed", description = "Only reports the times, as on a busy machine.")
  private boolean untimed;

  @Option(names = "--help", usageHelp = true, description = "Shows this help.")
  boolean help;

  public static void main(String[] args) {
    System.exit(new CommandLine(new AuditMain()).execute(args));
  }

  @Override
  public Integer call() throws IOException {
    History history;
    if (seeds == null) {
      history = History.read(file);
    } else {
      history =
          Driver.drive(
              Address.parseAll(seeds), topic, seconds, () -> flag != null && Files.exists(flag));
      history.write(file);
    }
    if (faults != null) {
      history.addFaults(faults);
    }
    Verdict verdict = Checker.check(history, !untimed);
    System.out.print(verdict);
    return verdict.broken().isEmpty() ? 0 : 1;
  }
}
