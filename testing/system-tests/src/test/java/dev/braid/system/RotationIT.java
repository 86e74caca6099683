package dev.braid.system;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.net.Pem;
import dev.braid.net.Tls;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.wire.Reply;
import dev.braid.server.local.LocalNode;
import dev.braid.server.security.Authority;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The runbook for replacing an authority, with every certificate, under load. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class RotationIT {
  private static final List<String> HOMES = List.of(Authority.ADMIN, "node-1", "node-2", "node-3");

  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void noSendFailsAndEveryPortShowsTheNewCertificate(@TempDir Path next, @TempDir Path former)
      throws Exception {
    Path live = cluster.startSecure(3, Map.of("grpc", "on", "kafka", "on")).rules().getParent();
    List<LocalNode> nodes = cluster.processes.nodes();
    nodes.forEach(it -> Authority.in(next).node(it.id(), List.of(it.address().host())));
    Path newcomer = next.resolve(Authority.ADMIN);
    String onlyNew = Files.readString(next.resolve(Tls.AUTHORITY));
    String both = Files.readString(live.resolve(Tls.AUTHORITY)) + onlyNew;
    copyIdentity(live.resolve(Authority.ADMIN), former);
    replace(former.resolve(Tls.AUTHORITY), both);
    replace(newcomer.resolve(Tls.AUTHORITY), both);

    try (Load load = new Load(cluster.braid)) {
      trust(live, both);
      Wait.until(() -> assertThat(nodes).allMatch(it -> welcomes(it, newcomer)));
      load.awaitProgress();

      for (String home : HOMES) {
        copyIdentity(next.resolve(home), live.resolve(home));
      }
      nodes.forEach(it -> awaitOnEveryPort(it, next.resolve("node-" + it.id()), newcomer));
      load.awaitProgress();

      trust(live, onlyNew);
      Wait.until(() -> assertThat(nodes).noneMatch(it -> welcomes(it, former)));
      nodes.getFirst().stop(); // So that the others, and the running client, must dial it anew.
      nodes.getFirst().start();
      cluster.awaitHealthy();
      load.check();
    }
  }

  private void awaitOnEveryPort(LocalNode node, Path home, Path client) {
    Certificate wanted = Pem.read(home.resolve(Tls.CERTIFICATE)).certificates().getFirst();
    URI console = URI.create(cluster.processes.consoleUrl(node.id()).orElseThrow());
    Stream.of(
            node.address(),
            new Address(console.getHost(), console.getPort()),
            cluster.processes.addressesOf("grpc").get(node.id() - 1),
            cluster.processes.addressesOf("kafka").get(node.id() - 1))
        .forEach(at -> Wait.until(() -> assertThat(shownAt(at, client)).isEqualTo(wanted)));
  }

  private static Certificate shownAt(Address at, Path client) {
    try (var socket =
        (SSLSocket) Tricks.context(client).getSocketFactory().createSocket(at.host(), at.port())) {
      return socket.getSession().getPeerCertificates()[0];
    } catch (IOException e) {
      throw new AssertionError(at.toString(), e);
    }
  }

  private static boolean welcomes(LocalNode node, Path client) {
    try (Wire wire = Tricks.dial(node.address(), Tricks.context(client))) {
      wire.send(Tricks.hello(0, ""));
      return wire.next() instanceof Reply.Welcome;
    } catch (IOException refused) {
      return false;
    }
  }

  private static void trust(Path live, String authorities) throws IOException {
    for (String home : HOMES) {
      replace(live.resolve(home).resolve(Tls.AUTHORITY), authorities);
    }
  }

  private static void copyIdentity(Path from, Path to) throws IOException {
    for (String name : List.of(Tls.KEY, Tls.CERTIFICATE)) {
      replace(to.resolve(name), Files.readString(from.resolve(name)));
    }
  }

  private static void replace(Path file, String text) throws IOException {
    Files.move(Files.writeString(file.resolveSibling("next"), text), file, ATOMIC_MOVE);
  }
}
