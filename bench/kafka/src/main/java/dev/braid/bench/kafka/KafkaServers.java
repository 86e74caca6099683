package dev.braid.bench.kafka;

import dev.braid.bench.driver.Endpoint;
import dev.braid.bench.driver.JvmFlags;
import dev.braid.bench.driver.Servers;
import dev.braid.bench.driver.peer.Addresses;
import dev.braid.bench.workload.Workload;
import dev.braid.protocol.model.Identities;
import dev.braid.server.security.Authority;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;

/** KRaft brokers, the first three of which are also controllers, tuned as the trials found best. */
final class KafkaServers implements Servers {
  private static final String JVM_FLAGS =
      """
      -Xms1g -Xmx1g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages -XX:+UseCompactObjectHeaders
      -XX:+UseG1GC -XX:MaxGCPauseMillis=20 -XX:ParallelGCThreads=4
      -XX:InitiatingHeapOccupancyPercent=35 -Dbraid.log=warn
      """;

  private final String clusterId = Uuid.randomUuid().toString();
  private final Addresses addresses = new Addresses();
  private final Workload.Layout layout;
  private final Path folder;
  private final boolean syncs;
  private final int controllers;

  KafkaServers(Workload.Layout layout, Path folder, boolean syncs) {
    this.layout = layout;
    this.folder = folder;
    this.syncs = syncs;
    this.controllers = Math.min(3, layout.brokers());
  }

  @Override
  public Endpoint endpoint() {
    return new Endpoint(
        addresses.ofFirst(layout.brokers(), "broker"), Endpoint.authorityFor(layout, folder));
  }

  @Override
  public Path disk(int node) {
    return folder.resolve("node-" + node);
  }

  @Override
  public List<String> launch(int node, boolean founding) {
    try {
      Path settings =
          Files.writeString(
              folder.resolve("node-" + node + ".properties"),
              settings(node)
                  + endpoint().issuer().map(it -> tls(it, node)).orElse("")
                  + KafkaTarget.OVERRIDES.lines("broker"));
      List<String> arguments = JvmFlags.of(JVM_FLAGS, "NODE_JAVA_OPTS");
      Collections.addAll(arguments, KafkaNode.class.getName(), settings.toString(), clusterId);
      return arguments;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** These follow the plain settings, and so replace them. */
  private String tls(Authority issuer, int node) {
    StringBuilder text =
        new StringBuilder(
            """
            listener.security.protocol.map=BROKER:SSL,CONTROLLER:SSL
            ssl.client.auth=required
            authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
            """);
    text.append("super.users=User:CN=").append(Authority.ADMIN);
    IntStream.rangeClosed(1, layout.brokers())
        .forEach(peer -> text.append(";User:CN=").append(Identities.ofNode(peer)));
    KafkaTls.stores(issuer.node(node, List.of("127.0.0.1")))
        .forEach(
            (name, value) ->
                text.append('\n').append(name).append('=').append(value.replace("\n", "\\n")));
    return text.append('\n').toString();
  }

  private String settings(int node) {
    boolean controls = node <= controllers;
    return """
    node.id=%d
    process.roles=%s
    listeners=BROKER://%s
    inter.broker.listener.name=BROKER
    controller.quorum.voters=%s
    broker.rack=zone-%d
    log.dirs=%s
    num.io.threads=%d
    num.replica.fetchers=%d
    offsets.topic.replication.factor=%d
    offsets.topic.num.partitions=3
    controller.listener.names=CONTROLLER
    listener.security.protocol.map=BROKER:PLAINTEXT,CONTROLLER:PLAINTEXT
    auto.create.topics.enable=false
    socket.send.buffer.bytes=-1
    socket.receive.buffer.bytes=-1
    replica.socket.receive.buffer.bytes=-1
    replica.fetch.max.bytes=8388608
    replica.fetch.min.bytes=%d
    replica.fetch.wait.max.ms=%d
    message.max.bytes=2097152
    socket.listen.backlog.size=1024
    queued.max.requests=1000
    # Sparse index files would otherwise count as 20 MB of disk for each partition.
    log.index.size.max.bytes=1048576
    # The defaults take 9 s to notice a dead broker, and 45 s a dead consumer.
    broker.heartbeat.interval.ms=500
    broker.session.timeout.ms=2000
    group.min.session.timeout.ms=3000
    group.initial.rebalance.delay.ms=1000
    """
        .formatted(
            node,
            controls ? "broker,controller" : "broker",
            addresses.of("broker", node)
                + (controls ? ",CONTROLLER://" + addresses.of("controller", node) : ""),
            IntStream.rangeClosed(1, controllers)
                .mapToObj(voter -> voter + "@" + addresses.of("controller", voter))
                .collect(Collectors.joining(",")),
            layout.zoneOf(node),
            disk(node),
            syncs ? 32 : 4,
            syncs ? 7 : 1,
            controllers,
            // Followers that fetch every 2 ms, and not for every message, save an eighth of the
            // CPU.
            syncs ? 1 : 1_000_000,
            syncs ? 500 : 2);
  }
}
