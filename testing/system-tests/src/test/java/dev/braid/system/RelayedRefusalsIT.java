package dev.braid.system;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Request;
import dev.braid.server.security.Authority;
import java.io.IOException;
import java.net.Socket;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * The attack of {@code DearRequestsIT.appendsToALaneThatIsGoneDelayNoOtherTopic}, sent through a
 * relay: one connection for each log, with 80 KB a second of requests.
 */
@Tag("slow")
class RelayedRefusalsIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();
  private SSLContext mallory;
  private volatile boolean over;

  @AfterEach
  void lift() {
    over = true;
  }

  /** The control. */
  @Test
  void directAppendsToALaneThatIsGoneDelayNoOtherTopic() {
    run(8_000, 1, false);
  }

  @Test
  void relayedAppendsToALaneThatIsGoneDelayNoOtherTopic() {
    run(8_000, 1, true);
  }

  private void run(int lanes, int connections, boolean relayed) {
    Authority authority = cluster.startSecure(3, Map.of());
    cluster.admin.createTopic("clicks", lanes, TopicSettings.DEFAULT);
    cluster.admin.createTopic("payments", 6, TopicSettings.DEFAULT);
    mallory = Tricks.context(authority.client("mallory"));
    authority.addRule("allow mallory produce clicks");
    Wait.millis(5_000);
    ClusterView view = cluster.admin.cluster();
    Runnable begin =
        () -> {
          for (LogInfo log : view.logs().stream().filter(it -> it.id() != 0).toList()) {
            Request append = append(view.topic("clicks").orElseThrow().id(), log.id());
            Request request =
                relayed ? new Request.Relay(log.leader(), Request.CODEC.encode(append)) : append;
            Address node =
                cluster.processes.node(relayed ? log.leader() % 3 + 1 : log.leader()).address();
            for (int i = 0; i < connections; i++) {
              Thread.ofPlatform().daemon().start(() -> send(node, Tenants.repeat(request, 200)));
            }
          }
        };
    Tenants.assertUnharmed(cluster, Tenants.paymentsDuring(cluster, 20, begin, this::lift));
  }

  /** A log's own ID is a lane number that counts as past. */
  private static Request append(int topic, long lane) {
    MessageId id = new MessageId(Identities.idOf(Tenants.SECRET), 0);
    byte[] record = Records.encode(id, Message.of("", "", new byte[0]));
    return Request.Appends.of(topic, lane, 0, 0, 0, 0, 0, false, record);
  }

  /** 2,000 appends a second. It reads no reply, and dials again when it is cut off. */
  private void send(Address node, byte[] frames) {
    while (!over) {
      try (Socket socket = Tenants.open(mallory, node)) {
        while (!over) {
          socket.getOutputStream().write(frames);
          Wait.millis(100);
        }
      } catch (IOException | ClassCastException cutOffOrRefused) {
        Wait.millis(100);
      }
    }
  }
}
