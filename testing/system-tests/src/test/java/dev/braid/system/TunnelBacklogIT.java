package dev.braid.system;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Request;
import dev.braid.server.security.Authority;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * While one node is silent, a principal that may only produce to one topic opens 200 tunnels to it,
 * and sends 4 MB into each. The node that carries them must not run out of heap.
 */
@Tag("slow")
class TunnelBacklogIT {
  private static final int TUNNELS = 200;

  @RegisterExtension final TestCluster cluster = new TestCluster();
  private final List<Socket> sockets = new ArrayList<>();

  @AfterEach
  void hangUp() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  /** The control: the same fault and the same bytes. */
  @Test
  void appendsOutsideTunnelsStopNoNode() throws IOException {
    run(false);
  }

  @Test
  void appendsInTunnelsToASilentNodeStopNoOther() throws IOException {
    run(true);
  }

  private void run(boolean tunnelled) throws IOException {
    Authority authority = cluster.startSecure(3, Map.of());
    cluster.admin.createTopic("clicks", 1, TopicSettings.DEFAULT);
    cluster.admin.createTopic("payments", 6, TopicSettings.DEFAULT);
    SSLContext mallory = Tricks.context(authority.client("mallory"));
    authority.addRule("allow mallory produce clicks");
    Wait.millis(3_000);
    int clicks = cluster.admin.cluster().topic("clicks").orElseThrow().id();
    Address near = cluster.processes.node(1).address();
    while (sockets.size() < TUNNELS) {
      sockets.add(Tenants.open(mallory, near));
    }
    MessageId id = new MessageId(Identities.idOf(Tenants.SECRET), 0);
    byte[] record = Records.encode(id, Message.of("", "", new byte[100_000]));
    // Log 9,999 does not exist, so nothing is stored and the refusal is short.
    byte[] frames =
        Tenants.repeat(Request.Appends.of(clicks, 9_999, 0, 0, 0, 0, 0, false, record), 40);
    Runnable begin =
        () -> {
          cluster.processes.node(2).pause();
          Wait.millis(3_000);
          sockets.forEach(
              socket -> Thread.ofPlatform().daemon().start(() -> send(socket, tunnelled, frames)));
        };
    Tenants.assertUnharmed(cluster, Tenants.paymentsDuring(cluster, 20, begin, () -> {}));
  }

  private void send(Socket socket, boolean tunnelled, byte[] frames) {
    try {
      if (tunnelled) {
        new Wire(socket).send(new Request.Tunnel(2));
      }
      socket.getOutputStream().write(frames);
    } catch (IOException cutOff) {
      // It does not come back.
    }
  }
}
