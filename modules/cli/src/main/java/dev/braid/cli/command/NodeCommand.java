package dev.braid.cli.command;

import dev.braid.api.Address;
import dev.braid.client.ClusterAdmin;
import dev.braid.protocol.model.ClusterView;
import dev.braid.server.export.Export;
import dev.braid.view.Snapshot;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "node", description = "Drains a node, vouches for its disk, or exports it.")
final class NodeCommand {
  private static final Duration POLL = Duration.ofMillis(250);

  @Command(description = "Moves every replica off a node, so that it can be retired.")
  void drain(
      @Parameters(paramLabel = "NODE", description = "Its ID.") int node,
      @Option(names = "--cancel", description = "Lets it hold replicas again.") boolean cancel,
      @Option(names = "--wait", paramLabel = "TIME", description = "Waits this long for the end.")
          Duration wait,
      @Mixin ClusterOptions cluster) {
    if (cancel) {
      cluster.change(admin -> admin.drainNode(node, false), "Node " + node + " is in service.");
    } else if (wait == null) {
      cluster.change(
          admin -> admin.drainNode(node, true),
          "Node " + node + " is draining. 'braid cluster health' shows what it still holds.");
    } else {
      cluster.change(admin -> drainWithin(admin, node, wait), "Node " + node + " is drained.");
    }
  }

  @Command(
      description = {
        "Asserts that a node's disk is not an old copy, so that its replicas stop waiting.",
        "If the disk was restored from a backup or a snapshot, this can lose acknowledged messages."
      })
  void vouch(
      @Parameters(paramLabel = "NODE", description = "Its ID, or its address.") String node,
      @Option(
              names = "--reason",
              required = true,
              paramLabel = "TEXT",
              description = "For the node's log.")
          String reason,
      @Mixin ClusterOptions cluster) {
    String signed = reason + " (by " + System.getProperty("user.name") + ")";
    cluster.change(
        admin -> admin.vouch(addressOf(node, admin), signed),
        "Vouched for node "
            + node
            + ". A replica that was damaged or empty still waits: see `braid cluster health`.");
  }

  @Command(
      description = {
        "Writes a topic's messages from a stopped node's disk, as lines that 'produce --json'"
            + " reads.",
        "It changes nothing on the disk, and ends with 1 if it met damage."
      })
  int export(
      @Parameters(paramLabel = "DATA", description = "The node's data directory.") Path data,
      @Parameters(paramLabel = "TOPIC") String topic)
      throws IOException {
    Export.Summary summary;
    try (OutputStream out = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out))) {
      summary = Export.of(data, topic, delivery -> writeLine(out, JsonMessages.write(delivery)));
    }
    System.err.printf(
        "Exported %d messages from logs %s. %d of them, at the ends of lanes, may never have been"
            + " acknowledged.%nLanes in other logs are missing, and so is whatever this node had"
            + " yet to receive.%n",
        summary.messages(), summary.logs(), summary.uncertain());
    summary.damage().forEach(System.err::println);
    return summary.damage().isEmpty() ? 0 : 1;
  }

  private static void writeLine(OutputStream out, byte[] line) {
    try {
      out.write(line);
      out.write('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void drainWithin(ClusterAdmin admin, int node, Duration limit) {
    long deadline = System.nanoTime() + limit.toNanos();
    admin.drainNode(node, true);
    for (List<Integer> logs = logsOn(admin, node); !logs.isEmpty(); logs = logsOn(admin, node)) {
      if (System.nanoTime() - deadline > 0) {
        throw new IllegalStateException(
            "node %d is still draining, and holds logs %s. Each needs another machine to go to."
                .formatted(node, logs));
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  private static List<Integer> logsOn(ClusterAdmin admin, int node) {
    return new Snapshot(admin.cluster(), List.of()).logsOn(node);
  }

  private static Address addressOf(String node, ClusterAdmin admin) {
    if (!node.matches("\\d{1,9}")) {
      return Address.parse(node);
    }
    ClusterView view = admin.cachedCluster();
    return view.nodes().stream()
        .filter(status -> status.id() == Integer.parseInt(node))
        .map(status -> status.info().address())
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("node " + node + " is not known; give its address"));
  }
}
