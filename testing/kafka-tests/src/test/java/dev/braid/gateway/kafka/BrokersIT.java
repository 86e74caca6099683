package dev.braid.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Address;
import dev.braid.server.local.Launch;
import dev.braid.server.local.LocalCluster;
import dev.braid.server.local.LocalNode;
import dev.braid.server.local.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Which brokers a node names. No client here looks up a topic. */
@Timeout(200)
class BrokersIT {
  @RegisterExtension static final KafkaCluster cluster = new KafkaCluster(3, false);

  @Test
  void aClientWithNoTopicLearnsOfTheOtherNodes() throws IOException {
    var answer = ask(cluster.port(1), "apache-kafka-java", "3.9.1");
    assertThat(addresses(answer, Brokers.LEADER)).containsExactly("" + cluster.port(1));
    assertThat(addresses(answer, 2)).containsExactly("" + cluster.port(2));
    assertThat(addresses(answer, 3)).containsExactly("" + cluster.port(3));
  }

  @Test
  void librdkafkaIsGivenAnotherIdByEachNodeAndHangsUpOnTheRest() throws IOException {
    List<MetadataResponseData> answers = new ArrayList<>();
    for (int node = 1; node <= 3; node++) {
      answers.add(ask(cluster.port(node), "librdkafka", "2.0.2"));
    }
    List<Integer> leaders = answers.stream().map(MetadataResponseData::controllerId).toList();
    assertThat(leaders).doesNotHaveDuplicates();
    for (MetadataResponseData answer : answers) {
      for (int leader : leaders) {
        // Wherever that ID was, one of two addresses is a change.
        assertThat(addresses(answer, leader))
            .doesNotHaveDuplicates()
            .hasSize(leader == answer.controllerId() ? 1 : 2);
      }
    }
  }

  @Test
  void aPortOnAnotherHostNamesThatHost() throws IOException {
    LocalNode node = cluster.processes.node(3);
    Address port = new Address("127.0.1.1", cluster.port(3).port());
    node.kill();
    try {
      node.start("--kafka=" + port);
      node.awaitReady(KafkaCluster.LIMIT);
      assertThat(addresses(ask(port, "apache-kafka-java", "4.4.0"), Brokers.LEADER))
          .containsExactly("" + port);
    } finally {
      node.kill();
      cluster.processes.start();
      cluster.awaitHealthy();
    }
  }

  @Test
  void aNodeBehindMappedPortsNamesTheOutsideOne(@TempDir Path folder) throws IOException {
    Launch launch = Launch.DEFAULT.withSettings(Map.of("kafka", "on", "kafka-consumers", "on"));
    try (LocalCluster lone = LocalCluster.found(folder, 1, launch);
        var mapped = new ServerSocket(Ports.reserve(), 50, InetAddress.getLoopbackAddress())) {
      LocalNode node = lone.node(1);
      Address outside = new Address(node.address().host(), mapped.getLocalPort());
      Thread.startVirtualThread(() -> forward(mapped, node.address()));
      node.kill();
      node.start("--advertised=" + outside);
      node.awaitReady(KafkaCluster.LIMIT);

      var answer = ask(lone.addressesOf("kafka").getFirst(), "apache-kafka-java", "4.4.0");
      assertThat(addresses(answer, Brokers.LEADER))
          .containsExactly(outside.host() + ":" + (outside.port() + 3_000));
      try (RawClient consumer = new RawClient(lone.addressesOf("kafka-consumers").getFirst())) {
        consumer.send(new MetadataRequestData(), 9);
        assertThat(addresses((MetadataResponseData) consumer.receive(), node.id()))
            .containsExactly(outside.host() + ":" + (outside.port() + 4_000));
      }
    }
  }

  /** A node reaches itself at its advertised address too. */
  private static void forward(ServerSocket from, Address to) {
    while (!from.isClosed()) {
      try {
        Socket outer = from.accept();
        Socket inner = new Socket(to.host(), to.port());
        Thread.startVirtualThread(() -> pass(outer, inner));
        Thread.startVirtualThread(() -> pass(inner, outer));
      } catch (IOException closed) {
        // The test has ended, or the node has yet to listen.
      }
    }
  }

  private static void pass(Socket from, Socket to) {
    try (from;
        to) {
      from.getInputStream().transferTo(to.getOutputStream());
    } catch (IOException closed) {
      // Either end has gone.
    }
  }

  private static MetadataResponseData ask(Address port, String name, String version)
      throws IOException {
    try (RawClient client = new RawClient(port).callItself(name, version)) {
      client.send(new MetadataRequestData(), 9);
      return (MetadataResponseData) client.receive();
    }
  }

  private static List<String> addresses(MetadataResponseData answer, int id) {
    return answer.brokers().stream()
        .filter(it -> it.nodeId() == id)
        .map(it -> it.host() + ":" + it.port())
        .toList();
  }
}
