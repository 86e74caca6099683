package dev.braid.bench.driver.grpc;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.api.Address;
import dev.braid.bench.driver.Clients;
import dev.braid.bench.driver.Target;
import dev.braid.bench.history.Send;
import dev.braid.bench.workload.Workload;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * The TypeScript and Python clients in {@code clients/}, in turns. Half of each one's producers are
 * named. A remote handler waits while the workload's handler runs here.
 */
final class BridgedClients implements Clients {
  private final List<Bridge> bridges;
  private final Executor handlers = Executors.newCachedThreadPool();
  private final AtomicInteger senders = new AtomicInteger();
  private final AtomicInteger readers = new AtomicInteger();

  BridgedClients(List<Address> gateways, Optional<Path> credentials) {
    List<String> arguments = new ArrayList<>();
    arguments.add(gateways.stream().map(Address::toString).collect(joining(",")));
    arguments.add(Target.TOPIC);
    credentials.ifPresent(folder -> arguments.add(folder.toAbsolutePath().toString()));
    String python = System.getenv().getOrDefault("PYTHON", "python3");
    bridges =
        List.of(
            start("typescript", List.of("node", "dist/test/bridge.js"), arguments),
            start("python", List.of(python, "-m", "tests.bridge"), arguments));
  }

  private static Bridge start(String language, List<String> program, List<String> arguments) {
    Path folder =
        Stream.iterate(Path.of("").toAbsolutePath(), Objects::nonNull, Path::getParent)
            .map(parent -> parent.resolve("clients").resolve(language))
            .filter(Files::isDirectory)
            .findFirst()
            .orElseThrow(() -> new IllegalStateException("run this inside Braid's sources"));
    List<String> command = Stream.concat(program.stream(), arguments.stream()).toList();
    return new Bridge(new ProcessBuilder(command).directory(folder.toFile()));
  }

  @Override
  public Sender sender() {
    int turn = senders.getAndIncrement();
    Bridge bridge = bridges.get(turn % 2);
    long ref = bridge.newRef();
    Map<String, Object> command = new HashMap<>(Map.of("command", "producer", "ref", ref));
    command.put("name", turn / 2 % 2 == 0 ? null : UUID.randomUUID().toString());
    bridge.command(command);
    return new BridgedSender(bridge, ref);
  }

  @Override
  public Reader reader(Workload.Group group, String name, boolean freezable, Sink sink) {
    Bridge bridge = bridges.get(readers.getAndIncrement() % 2);
    CompletableFuture<Void> joined = new CompletableFuture<>();
    long ref =
        bridge.listen(
            event -> {
              joined.complete(null);
              if (event.has("deliveries")) {
                handlers.execute(() -> handle(bridge, event, sink));
              }
              return true;
            });
    bridge.command(
        Map.of(
            "command",
            "worker",
            "ref",
            ref,
            "group",
            group.name(),
            "name",
            name,
            "maxBatch",
            group.handler().batch(),
            "concurrency",
            group.handler().concurrency()));
    return (SteadyReader) joined::join;
  }

  private static void handle(Bridge bridge, JsonNode event, Sink sink) {
    sink.handle(event.get("deliveries").valueStream().map(BridgedClients::received).toList());
    bridge.command(Map.of("command", "handled", "call", event.get("call").asLong()));
  }

  private static Received received(JsonNode delivery) {
    return new Received(
        delivery.get("key").asText(),
        delivery.get("subKey").asText(),
        Base64.getDecoder().decode(delivery.get("value").asText()),
        delivery.get("lane").asLong(),
        delivery.get("offset").asLong(),
        fingerprint(delivery.get("id").asText()));
  }

  static int fingerprint(String messageId) {
    int hyphen = messageId.indexOf('-');
    return Clients.fingerprint(
        Long.parseUnsignedLong(messageId, 0, hyphen, 16),
        Long.parseLong(messageId, hyphen + 1, messageId.length(), 10));
  }

  private record BridgedSender(Bridge bridge, long ref) implements Sender {
    @Override
    public void awaitReady() {} // These clients take sends before they have connected.

    @Override
    public void send(String key, String subKey, byte[] payload, Receipt receipt) {
      long send = bridge.listen(event -> settle(event, receipt));
      bridge.command(
          Map.of(
              "command",
              "send",
              "ref",
              send,
              "producer",
              ref,
              "key",
              key,
              "subKey",
              subKey,
              "value",
              payload));
    }

    private static boolean settle(JsonNode event, Receipt receipt) {
      if (event.has("id")) {
        receipt.settle(Send.Outcome.ACKED, fingerprint(event.get("id").asText()));
      } else {
        boolean maybeWritten = event.get("maybeWritten").asBoolean();
        receipt.settle(maybeWritten ? Send.Outcome.UNKNOWN : Send.Outcome.NOT_WRITTEN, 0);
      }
      return false;
    }

    @Override
    public Routing routing() {
      return null;
    }

    @Override
    public void abort() {
      bridge.command(Map.of("command", "abort", "ref", ref));
    }

    @Override
    public void close() {
      abort(); // The workload closes only a producer whose orders are over.
    }
  }
}
