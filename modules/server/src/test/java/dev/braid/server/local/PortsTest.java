package dev.braid.server.local;

import static dev.braid.server.ServerSettings.HTTP_PORT_OFFSET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class PortsTest {
  /** So many that chance alone would repeat dozens. Nothing listens, as when nodes are down. */
  @Test
  void aReservedPortIsNotGivenOutAgain() {
    assertThat(
            IntStream.generate(() -> Ports.reserve(2))
                .limit(400)
                .flatMap(first -> IntStream.of(first, first + 1))
                .flatMap(port -> IntStream.of(port, port + HTTP_PORT_OFFSET)))
        .doesNotHaveDuplicates();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void noOutgoingConnectionCanHaveAReservedPort() throws IOException {
    try (Socket outgoing = new Socket()) {
      InetSocketAddress reserved = new InetSocketAddress(Ports.HOST, Ports.reserve());
      assertThatThrownBy(() -> outgoing.bind(reserved)).isInstanceOf(BindException.class);
    }
  }

  @Test
  void aNodeCanListenOnAReservedPort() {
    int port = Ports.reserve();
    assertThat(Ports.freeFrom(port, Map.of())).isEqualTo(port);
  }
}
