package dev.braid.server;

import dev.braid.broker.access.Action;
import dev.braid.broker.access.Rules;
import dev.braid.broker.node.Broker;
import dev.braid.client.Admin;
import dev.braid.client.Braid;
import dev.braid.console.Console;
import dev.braid.console.Node;
import dev.braid.console.http.WebServer;
import dev.braid.console.metrics.Metrics;
import dev.braid.console.metrics.Vitals;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.port.Loop;
import dev.braid.server.security.CertificateStatus;
import dev.braid.server.security.Security;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Shows a broker to its console. The broker neither waits for that nor fails with it. */
final class HttpPort implements Node, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HttpPort.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  private final ServerSettings settings;
  private final Security security;
  private final Broker broker;
  private final Loop loop;

  /** Bounds the refusals that wait for the loop. */
  private final Semaphore unaudited = new Semaphore(256);

  private WebServer console;
  private Braid client;
  private boolean closed;

  HttpPort(ServerSettings settings, Security security, Broker broker, Loop loop) {
    this.settings = settings;
    this.security = security;
    this.broker = broker;
    this.loop = loop;
  }

  void openSoon() {
    settings
        .http()
        .ifPresent(
            address -> Thread.ofPlatform().name("braid-http-start").start(() -> open(address)));
  }

  private synchronized void open(Address address) {
    try {
      if (!closed) {
        meterCertificate();
        console = WebServer.start(address, security.tls(), new Console(this));
        LOG.info("the console and metrics are at {}", settings.consoleUrl().orElseThrow());
      }
    } catch (IOException e) {
      LOG.error("no console, metrics or probes: cannot listen at {}: {}", address, e.getMessage());
    }
  }

  private void meterCertificate() {
    gauge(
        "remaining.seconds",
        it -> it.remaining().toSeconds(),
        Double.POSITIVE_INFINITY,
        "Until the node's certificate expires, or an issuer's that it needs.");
    gauge(
        "renewal.due",
        it -> it.isRenewalDue() ? 1 : 0,
        0,
        "1 once under 30 days and under a fifth of that certificate's life are left.");
    gauge(
        "refused",
        it -> it.complaint().isPresent() ? 1 : 0,
        0,
        "1 if the node's files are unusable, and it runs on those that it read earlier.");
  }

  private void gauge(
      String name, Function<CertificateStatus, Number> value, double withoutTls, String help) {
    Gauge.builder(
            "braid.certificate." + name, () -> security.certificate().map(value).orElse(withoutTls))
        .description(help)
        .register(Metrics.ofProcess());
  }

  @Override
  public Admission mayObserve(Caller caller) {
    return judge(caller, Action.OBSERVE, Rules.ALL);
  }

  @Override
  public Admission mayRead(Caller caller, String topic) {
    return judge(caller, Action.CONSUME, topic);
  }

  @Override
  public void onRefused(Caller caller, String deed) {
    String principal = security.principalOf(caller.session(), caller.authorization()).orElse("");
    String why =
        principal.isEmpty()
            ? "no certificate or token that a rule names"
            : principal + " may not " + deed;
    if (unaudited.tryAcquire()) {
      loop.execute(
          () -> {
            unaudited.release();
            broker.onDenied(principal, "a caller of the HTTP port", why);
          });
    }
  }

  private Admission judge(Caller caller, Action action, String topic) {
    return switch (security.judge(caller.session(), caller.authorization(), action, topic)) {
      case ALLOWED -> Admission.ALLOWED;
      case UNKNOWN -> Admission.UNKNOWN;
      case FORBIDDEN -> Admission.FORBIDDEN;
    };
  }

  @Override
  public CompletableFuture<Boolean> isReady() {
    return CompletableFuture.supplyAsync(broker::isDependable, loop);
  }

  @Override
  public CompletableFuture<Vitals> vitals() {
    return CompletableFuture.supplyAsync(this::askForReport, loop)
        .thenCompose(it -> it)
        .thenApplyAsync(
            it -> new Vitals(broker.isDependable(), broker.view(), it, broker.quotas()), loop);
  }

  private CompletableFuture<NodeReport> askForReport() {
    CompletableFuture<NodeReport> report = new CompletableFuture<>();
    broker.report(report::complete);
    return report;
  }

  @Override
  public synchronized Admin admin() {
    if (client == null) {
      List<Address> self = List.of(settings.broker().self().address());
      Braid.Builder builder = Braid.builder().seeds(self).timeout(CALL_TIMEOUT);
      settings.security().credentials().ifPresent(builder::credentials);
      client = builder.build();
    }
    return client.admin();
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (console != null) {
      console.close();
    }
    if (client != null) {
      client.close();
    }
  }
}
