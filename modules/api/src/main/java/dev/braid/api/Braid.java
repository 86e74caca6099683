package dev.braid.api;

import dev.braid.api.spi.ClientProvider;
import dev.braid.api.spi.ClientSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;

/**
 * A client of one cluster. It owns a few network threads, which any number of producers, workers
 * and admins share. Each of those has its own identity and connections. It is thread-safe.
 *
 * <pre>{@code
 * try (Braid braid = Braid.connect("localhost:7400");
 *     Producer producer = braid.producer("payments")) {
 *   producer.send(Message.of("merchant-1", "order-7", bytes)).join();
 * }
 * }</pre>
 */
public interface Braid extends AutoCloseable {
  /** Uses default settings, given {@code host:port} of one or more nodes, separated by commas. */
  static Braid connect(String seeds) {
    return builder().seeds(Address.parseAll(seeds)).build();
  }

  /** Starts building a client that has other settings, such as TLS. */
  static Builder builder() {
    return new Builder();
  }

  /** Starts a producer with default options. */
  default Producer producer(String topic) {
    return producer(topic, ProducerOptions.DEFAULT);
  }

  /** Starts a producer. It accepts sends at once, and connects in the background. */
  Producer producer(String topic, ProducerOptions options);

  /** Starts a named producer with default options. */
  default NamedProducer namedProducer(String topic, String name) {
    return namedProducer(topic, name, ProducerOptions.DEFAULT);
  }

  /**
   * Starts a producer that can replay its sends after a crash, and returns once it is connected.
   *
   * @param name the same in every run of the application. Each principal has its own names in each
   *     topic
   * @throws BraidException if the topic is unknown, access is denied or the cluster does not answer
   */
  NamedProducer namedProducer(String topic, String name, ProducerOptions options);

  /** Starts a worker with default options, whose handler takes one message in each call. */
  default Worker worker(String topic, String group, Handler handler) {
    return worker(topic, group, WorkerOptions.DEFAULT, handler);
  }

  /** Starts a worker whose handler takes one message in each call. */
  Worker worker(String topic, String group, WorkerOptions options, Handler handler);

  /** Starts a worker whose handler takes what is waiting, up to {@link WorkerOptions#maxBatch}. */
  Worker batchWorker(String topic, String group, WorkerOptions options, BatchHandler handler);

  /** Starts a worker with up to {@link WorkerOptions#concurrency} asynchronous calls under way. */
  Worker asyncWorker(
      String topic, String group, WorkerOptions options, AsyncHandler<Delivery> handler);

  /** Starts a worker whose asynchronous handler takes batches, as a {@link BatchHandler} does. */
  Worker asyncBatchWorker(
      String topic, String group, WorkerOptions options, AsyncHandler<List<Delivery>> handler);

  /** Returns a client for managing topics and groups. */
  Admin admin();

  /** Closes the producers and workers that are still open, then stops the threads. */
  @Override
  void close();

  /** Settings for a {@link Braid}. Only the seeds are required. */
  final class Builder {
    private List<Address> seeds = List.of();
    private Optional<Path> credentials = Optional.empty();
    private String token = "";
    private int threads = 1;
    private Duration timeout = Duration.ofSeconds(30);

    private Builder() {}

    /** Some of the cluster's nodes, like Kafka's {@code bootstrap.servers}. */
    public Builder seeds(List<Address> value) {
      seeds = List.copyOf(value);
      return this;
    }

    /** The number of network threads. One carries about 100,000 messages a second. */
    public Builder threads(int value) {
      threads = value;
      return this;
    }

    /** How long an admin's operation, or a worker's search for its group, may take. */
    public Builder timeout(Duration value) {
      timeout = value;
      return this;
    }

    /**
     * Uses TLS, with the files in a directory: {@code ca.crt}, the authority to trust; and either
     * {@code tls.crt} and {@code tls.key}, or {@code token}, to authenticate with.
     */
    public Builder credentials(Path directory) {
      credentials = Optional.of(directory);
      return this;
    }

    /** A token, in place of any in the {@linkplain #credentials directory}. */
    public Builder token(String value) {
      token = value.strip();
      return this;
    }

    /** Starts the client's threads. Nothing connects until it is needed. */
    public Braid build() {
      var settings = new ClientSettings(seeds, credentials, token, threads, timeout);
      return ServiceLoader.load(ClientProvider.class, Braid.class.getClassLoader())
          .findFirst()
          .orElseThrow(
              () -> new IllegalStateException("dev.braid:braid-client is not on the class path"))
          .connect(settings);
    }
  }
}
