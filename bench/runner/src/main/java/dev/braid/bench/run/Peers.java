package dev.braid.bench.run;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.braid.bench.history.Json;
import dev.braid.bench.history.Time;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The machines that share a run, of which the first leads. Each posts values under names, and reads
 * the others' over HTTP; none takes orders. A run without addresses has one peer, and no server.
 */
final class Peers implements AutoCloseable {
  /** A peer that cannot be reached for this long is given up for dead. */
  private static final long PATIENCE = 180 * Time.SECOND;

  private static final long LINGER = 3 * Time.SECOND;
  private static final int CLOCK_PROBES = 200;
  private static final long LONGEST_PROBING = 1_500 * Time.MILLISECOND;

  /** As the leader sees them. Probes that queued there would make every round trip long. */
  private static final long BETWEEN_PROBES = Time.MILLISECOND / 4;

  /** How far the leader's clock is ahead of ours, give or take {@code error}. */
  record Offset(long nanos, long error) {}

  private final List<String> addresses;
  private final int share;
  private final Map<String, Supplier<byte[]>> posted = new ConcurrentHashMap<>();
  private final Set<Integer> failedPeers = ConcurrentHashMap.newKeySet();
  private volatile byte[] failure;
  private HttpServer server;
  private HttpClient client;

  Peers(List<String> addresses, int share) throws IOException {
    this.addresses = addresses.isEmpty() ? List.of("") : addresses;
    this.share = share;
    post("clock", System::nanoTime);
    if (!addresses.isEmpty()) {
      System.setProperty("sun.net.httpserver.nodelay", "true");
      client =
          HttpClient.newBuilder()
              .version(HttpClient.Version.HTTP_1_1)
              .connectTimeout(Duration.ofSeconds(3))
              .build();
      server =
          HttpServer.create(
              new InetSocketAddress(URI.create("http://" + addresses.get(share)).getPort()), 1024);
      server.createContext("/", this::serve);
      server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
      server.start();
    }
  }

  int count() {
    return addresses.size();
  }

  int share() {
    return share;
  }

  /** This machine's address and the next one's, or nothing if it runs alone. */
  List<String> ownAndNext() {
    return count() == 1
        ? List.of()
        : List.of(addresses.get(share), addresses.get((share + 1) % count()));
  }

  /** Gives the others, and the hosts of bench/spread, time to hear this machine's last word. */
  void linger() {
    Time.sleep(server == null ? 0 : LINGER);
  }

  /** Makes whoever asks anything fail too, so that no machine waits out its patience. */
  void fail(Exception cause) {
    failure =
        ("share " + share + " failed: " + cause.getMessage()).getBytes(StandardCharsets.UTF_8);
    if (!leads() && !failedPeers.contains(0)) {
      awaitLeadersFailure();
    }
    linger();
  }

  /** The leader may be busy for longer than this lingers, and would then miss a last word. */
  private void awaitLeadersFailure() {
    try {
      fetch(0, "failure");
    } catch (IllegalStateException expected) {
      // Nothing is posted under that name, so the wait ends only so.
    }
  }

  boolean leads() {
    return share == 0;
  }

  /** Offers whatever {@code value} gives when somebody asks. */
  void post(String name, Supplier<?> value) {
    postBytes(name, () -> Json.write(value.get()).getBytes(StandardCharsets.UTF_8));
  }

  void postBytes(String name, Supplier<byte[]> value) {
    posted.put(name, value);
  }

  /** The leader works a value out, and the others wait for it. */
  <T> T decide(String name, Class<T> type, Supplier<T> decision) {
    if (!leads()) {
      return read(fetch(0, name), type);
    }
    T value = decision.get();
    byte[] json = Json.write(value).getBytes(StandardCharsets.UTF_8);
    postBytes(name, () -> json);
    return value;
  }

  /** Waits until every peer has posted under this name. */
  <T> List<T> gather(String name, Class<T> type) {
    return gatherBytes(name).stream().map(bytes -> read(bytes, type)).toList();
  }

  List<byte[]> gatherBytes(String name) {
    return IntStream.range(0, count())
        .mapToObj(
            peer ->
                CompletableFuture.supplyAsync(() -> fetch(peer, name), Thread::startVirtualThread))
        .toList()
        .stream()
        .map(CompletableFuture::join)
        .toList();
  }

  /**
   * The leader's reading falls somewhere in the round trip, so the shortest trip bounds the error.
   */
  Offset measureOffset() {
    Offset best = new Offset(0, leads() ? 0 : Long.MAX_VALUE);
    long until = System.nanoTime() + LONGEST_PROBING;
    for (int probe = 0; probe < CLOCK_PROBES && System.nanoTime() < until && !leads(); probe++) {
      Time.sleep(ThreadLocalRandom.current().nextLong(2 * BETWEEN_PROBES * count()));
      long asked = System.nanoTime();
      byte[] theirs = fetch(0, "clock");
      long half = (System.nanoTime() - asked) / 2;
      best = half < best.error() ? new Offset(read(theirs, Long.class) - asked - half, half) : best;
    }
    return best;
  }

  private static <T> T read(byte[] json, Class<T> type) {
    return Json.read(new String(json, StandardCharsets.UTF_8), type);
  }

  private byte[] fetch(int peer, String name) {
    if (peer == share) {
      return posted.get(name).get();
    }
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + addresses.get(peer) + "/" + name))
            .timeout(Duration.ofNanos(PATIENCE))
            .build();
    for (long heard = System.nanoTime(); ; Time.sleep(200 * Time.MILLISECOND)) {
      try {
        HttpResponse<byte[]> response =
            client.send(request, HttpResponse.BodyHandlers.ofByteArray());
        if (response.statusCode() == HttpURLConnection.HTTP_OK) {
          return response.body();
        } else if (response.statusCode() == HttpURLConnection.HTTP_GONE) {
          failedPeers.add(peer);
          throw new IllegalStateException(new String(response.body(), StandardCharsets.UTF_8));
        }
        heard = System.nanoTime();
      } catch (IOException | InterruptedException e) {
        if (System.nanoTime() - heard > PATIENCE) {
          failedPeers.add(peer);
          throw new IllegalStateException(
              "share " + peer + " at " + addresses.get(peer) + " does not answer", e);
        }
      }
    }
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (failure != null) {
        exchange.sendResponseHeaders(HttpURLConnection.HTTP_GONE, failure.length);
        exchange.getResponseBody().write(failure);
        return;
      }
      Supplier<byte[]> value = posted.get(exchange.getRequestURI().getPath().substring(1));
      byte[] body = value == null ? new byte[0] : value.get();
      exchange.sendResponseHeaders(
          value == null ? HttpURLConnection.HTTP_NOT_FOUND : HttpURLConnection.HTTP_OK,
          body.length == 0 ? -1 : body.length);
      exchange.getResponseBody().write(body);
    }
  }

  @Override
  public void close() {
    if (server != null) {
      server.stop(1);
      client.shutdownNow();
    }
  }
}
