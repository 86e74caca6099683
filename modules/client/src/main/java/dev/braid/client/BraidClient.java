package dev.braid.client;

import dev.braid.api.AsyncHandler;
import dev.braid.api.BatchHandler;
import dev.braid.api.Braid;
import dev.braid.api.Delivery;
import dev.braid.api.Handler;
import dev.braid.api.NamedProducer;
import dev.braid.api.Producer;
import dev.braid.api.ProducerOptions;
import dev.braid.api.Worker;
import dev.braid.api.WorkerOptions;
import dev.braid.api.spi.ClientProvider;
import dev.braid.api.spi.ClientSettings;
import dev.braid.client.core.Bootstrap;
import dev.braid.client.core.producer.MapFetcher;
import dev.braid.client.core.worker.HandlerLimits;
import dev.braid.client.core.worker.WorkerCore;
import dev.braid.net.ClientThreads;
import dev.braid.net.CredentialWatcher;
import dev.braid.net.Tls;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The network threads and credentials that a process's producers, workers and admins share. */
public final class BraidClient implements Braid {
  private static final int SECRET_BYTES = 16;

  private final Bootstrap bootstrap;
  private final boolean secure;
  private final ClientThreads threads;
  private final Duration timeout;
  private final SecureRandom identities = new SecureRandom();
  private final Map<Host, MapFetcher> maps = new ConcurrentHashMap<>();
  private final Set<Runnable> closers = ConcurrentHashMap.newKeySet();
  private final Optional<CredentialWatcher> credentialWatcher;
  private volatile String token;

  /** Found by {@link java.util.ServiceLoader}. */
  public static final class Provider implements ClientProvider {
    @Override
    public Braid connect(ClientSettings settings) {
      return new BraidClient(settings);
    }
  }

  private BraidClient(ClientSettings settings) {
    this.token = tokenOf(settings);
    this.bootstrap = new Bootstrap(settings.seeds(), () -> token);
    this.secure = settings.credentials().isPresent();
    this.timeout = settings.timeout();
    Optional<Tls> tls = settings.credentials().map(Tls::read);
    this.threads = ClientThreads.start("braid", settings.threads(), tls);
    this.credentialWatcher =
        tls.map(
            it ->
                new CredentialWatcher(
                    settings.credentials().orElseThrow(), () -> reload(settings, it)));
  }

  private void reload(ClientSettings settings, Tls tls) {
    String latest = tokenOf(settings);
    if (latest.isEmpty() && !token.isEmpty()) {
      throw new IllegalArgumentException("the token's file is missing or empty");
    }
    tls.reload();
    token = latest;
  }

  @Override
  public Producer producer(String topic, ProducerOptions options) {
    WarmUp.beginOnce();
    Bootstrap own = newContact();
    Host host = threads.next();
    MapFetcher shared = maps.computeIfAbsent(host, it -> new MapFetcher(it, bootstrap));
    return new BufferedProducer(host, shared, own, topic, identityOf(own), options, closers);
  }

  @Override
  public NamedProducer namedProducer(String topic, String name, ProducerOptions options) {
    WarmUp.beginOnce();
    Host host = threads.next();
    MapFetcher shared = maps.computeIfAbsent(host, it -> new MapFetcher(it, bootstrap));
    var claim = new Request.Claim(topic, name);
    return BufferedNamedProducer.start(host, shared, bootstrap, claim, options, timeout, closers);
  }

  @Override
  public Worker worker(String topic, String group, WorkerOptions options, Handler handler) {
    return start(topic, group, options.withMaxBatch(1), Invoker.of(handler));
  }

  @Override
  public Worker batchWorker(
      String topic, String group, WorkerOptions options, BatchHandler handler) {
    return start(topic, group, options, Invoker.ofBatch(handler));
  }

  @Override
  public Worker asyncWorker(
      String topic, String group, WorkerOptions options, AsyncHandler<Delivery> handler) {
    return start(topic, group, options.withMaxBatch(1), Invoker.ofAsync(handler));
  }

  @Override
  public Worker asyncBatchWorker(
      String topic, String group, WorkerOptions options, AsyncHandler<List<Delivery>> handler) {
    return start(topic, group, options, Invoker.ofAsyncBatch(handler));
  }

  private Worker start(String topic, String group, WorkerOptions options, Invoker invoker) {
    WarmUp.beginOnce();
    Bootstrap own = newContact();
    var spec =
        new WorkerCore.Spec(
            identityOf(own),
            options.name(),
            topic,
            group,
            options.group(),
            new HandlerLimits(
                options.maxBatch(),
                options.concurrency(),
                Waits.nanos(options.handlerTimeout()),
                options.bufferBytes()));
    return new ThreadedWorker(
        threads.next(), own, spec, invoker, options.executor(), timeout, closers);
  }

  @Override
  public ClusterAdmin admin() {
    return new BlockingAdmin(threads.next(), bootstrap, timeout);
  }

  private Bootstrap newContact() {
    if (!secure) {
      return bootstrap;
    }
    byte[] secret = new byte[SECRET_BYTES];
    identities.nextBytes(secret);
    return bootstrap.withProof(new Request.Prove(HexFormat.of().formatHex(secret)));
  }

  private long identityOf(Bootstrap own) {
    return own.proof().orElse(null) instanceof Request.Prove prove
        ? Identities.idOf(prove.secret())
        : identities.nextLong(1, Long.MAX_VALUE);
  }

  @Override
  public void close() {
    List.copyOf(closers).forEach(Runnable::run);
    credentialWatcher.ifPresent(CredentialWatcher::close);
    threads.close();
  }

  private static String tokenOf(ClientSettings settings) {
    Optional<Path> file =
        settings.credentials().map(it -> it.resolve(Tls.TOKEN)).filter(Files::exists);
    if (!settings.token().isEmpty() || file.isEmpty()) {
      return settings.token();
    }
    try {
      return Files.readString(file.get()).strip();
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot read " + file.get(), e);
    }
  }
}
