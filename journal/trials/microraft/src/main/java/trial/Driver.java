package trial;

import java.io.BufferedReader;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.*;
import org.HdrHistogram.Histogram;

/**
 * Starts three nodes, injects the fault if any, and merges their figures. Arguments: data folder,
 * then key=value.
 */
public final class Driver {
  public static void main(String[] args) throws Exception {
    List<String> settings = Arrays.asList(args).subList(1, args.length);
    settings.forEach(s -> System.setProperty(s.split("=")[0], s.split("=")[1]));
    System.out.println("## " + String.join(" ", settings));
    Path data = Files.createTempDirectory(Files.createDirectories(Path.of(args[0])), "run");
    List<Process> nodes = new ArrayList<>();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  nodes.forEach(node -> node.destroyForcibly().onExit().join());
                  for (var file : data.toFile().listFiles()) file.delete();
                  data.toFile().delete();
                }));
    for (int i = 0; i < 3; i++) {
      List<String> command =
          new ArrayList<>(
              List.of(
                  System.getProperty("java.home") + "/bin/java",
                  "-Xmx1g",
                  "-XX:+ExitOnOutOfMemoryError",
                  "--enable-native-access=ALL-UNNAMED",
                  "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
                  "-cp",
                  System.getProperty("java.class.path")));
      settings.forEach(s -> command.add("-D" + s));
      command.addAll(List.of("trial.Node", "" + i, data.toString()));
      nodes.add(new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start());
    }
    for (Process node : nodes) {
      while (!node.inputReader().readLine().equals("ready")) continue;
    }
    long start = System.nanoTime();
    for (Process node : nodes) {
      node.outputWriter().write(start + "\n");
      node.outputWriter().flush();
    }

    String fault = System.getProperty("fault", "none");
    long origin = start + Node.WARM * Node.SECOND;
    if (!fault.equals("none")) {
      Node.sleepUntil(origin + (fault.equals("kill") ? new Random().nextLong(Node.SECOND) : 0));
      origin = System.nanoTime();
      if (fault.equals("kill")) {
        nodes.get(2).toHandle().destroyForcibly();
      } else {
        signal("STOP", nodes.get(2));
        Node.sleepUntil(origin + 5 * Node.SECOND);
        signal("CONT", nodes.get(2));
      }
    }
    report(nodes, fault, origin);
    System.exit(0);
  }

  private static void report(List<Process> nodes, String fault, long origin) throws Exception {
    Histogram[] perSecond = new Histogram[Node.MEASURE];
    Arrays.setAll(perSecond, i -> new Histogram(3));
    long offered = 0, cpu = 0, generatorCpu = 0;
    for (int i = 0; i < 3; i++) {
      boolean counted = i < 2 || fault.equals("none");
      BufferedReader output = nodes.get(i).inputReader();
      for (String line; (line = output.readLine()) != null; ) {
        String[] f = line.split(" ", 3);
        if (f[0].equals("done")) {
          long[] v = Arrays.stream(line.split(" ")).skip(1).mapToLong(Long::parseLong).toArray();
          offered += counted ? v[0] : 0;
          cpu += v[1];
          generatorCpu += v[2];
          break;
        } else if (f[0].equals("histogram")) {
          var bytes = ByteBuffer.wrap(Base64.getDecoder().decode(f[2]));
          if (counted)
            perSecond[Integer.parseInt(f[1])].add(
                Histogram.decodeFromCompressedByteBuffer(bytes, 0));
        } else if (f[0].equals("event")) {
          System.out.printf(
              "node%d at %.3f s: %s%n", i, (Long.parseLong(f[1]) - origin) / 1e9, f[2]);
        } else {
          System.out.println("node" + i + " " + line);
        }
      }
    }
    long committed = printLatency(perSecond, 0, Node.MEASURE);
    if (fault.equals("stop")) {
      printLatency(perSecond, 0, 5);
      printLatency(perSecond, 5, 6);
      printLatency(perSecond, 6, Node.MEASURE);
    }
    System.out.printf(
        "offered=%d committed=%d cpu s/million=%.2f (generator's %.2f already subtracted)%n",
        offered, committed, (cpu - generatorCpu) / 1e3 / committed, generatorCpu / 1e3 / committed);
  }

  private static long printLatency(Histogram[] perSecond, int from, int to) {
    Histogram all = new Histogram(3);
    for (int second = from; second < to; second++) all.add(perSecond[second]);
    System.out.printf(
        "seconds %d-%d: p50=%.2f p99=%.2f p99.9=%.2f max=%.2f ms%n",
        from,
        to,
        all.getValueAtPercentile(50) / 1e3,
        all.getValueAtPercentile(99) / 1e3,
        all.getValueAtPercentile(99.9) / 1e3,
        all.getMaxValue() / 1e3);
    return all.getTotalCount();
  }

  private static void signal(String name, Process node) throws Exception {
    new ProcessBuilder("sh", "-c", "kill -" + name + " " + node.pid()).start().waitFor();
  }
}
