package dev.braid.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.server.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(300)
class StaleRulesIT {
  @RegisterExtension static final KafkaCluster cluster = new KafkaCluster(3, true);

  @Test
  void aNodeHangsUpOnAProducerThatItAloneDenies() throws IOException {
    Path older = cluster.folder.resolve("older.rules");
    String rules = Files.readString(cluster.authority().rules());
    Files.writeString(older, rules.replace("produce open*", "produce other"));
    LocalNode stale = cluster.processes.node(3);
    stale.stop();
    stale.start("--access=" + older);
    stale.awaitReady(KafkaCluster.LIMIT);
    String topic = cluster.newTopic(1);

    try (RawClient denied = connect(3);
        RawClient served = connect(1)) {
      var batch = RawClient.batch(1, 0, List.of("paid"));
      assertThatThrownBy(() -> denied.produce(topic, batch)).isInstanceOf(IOException.class);
      assertThat(served.produce(topic, batch)).containsExactly(Errors.NONE);
    }
  }

  private static RawClient connect(int node) throws IOException {
    RawClient client = RawClient.overTls(cluster.port(node), cluster.authorityFile());
    client.callItself("apache-kafka-java", "4.4.0");
    assertThat(client.authenticate(cluster.token(KafkaCluster.PRODUCER))).isEqualTo(Errors.NONE);
    return client;
  }
}
