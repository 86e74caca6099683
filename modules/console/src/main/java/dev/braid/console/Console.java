package dev.braid.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.client.BraidException;
import dev.braid.console.api.Api;
import dev.braid.console.http.Request;
import dev.braid.console.http.Response;
import dev.braid.console.http.Site;
import dev.braid.console.metrics.Metrics;
import dev.braid.console.metrics.Vitals;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Every path that a node answers. All of them only read. */
public final class Console implements Site {
  private static final Logger LOG = LoggerFactory.getLogger(Console.class);
  private static final Response STUCK = Response.text(503, "the broker's loop does not answer");

  private final Node node;
  private final Errand<Boolean> readiness;
  private final Errand<Vitals> vitals;
  private final Api api;

  // Each kind of work has its own limit, so that a crowd at the page cannot blind Prometheus.
  private final Semaphore scrapes = new Semaphore(4);
  private final Semaphore views = new Semaphore(8);
  private final Semaphore traces = new Semaphore(1);

  public Console(Node node) {
    this.node = node;
    readiness = new Errand<>(node::isReady);
    vitals = new Errand<>(node::vitals);
    api = new Api(node::admin);
  }

  @Override
  public boolean welcomes(Request request) {
    return node.mayObserve(callerOf(request)) == Node.Admission.ALLOWED;
  }

  private static Node.Caller callerOf(Request request) {
    return new Node.Caller(request.session(), request.authorization());
  }

  @Override
  public Response answer(Request request) {
    if (request.isProbe()) {
      return probe(request);
    } else if (!request.isGet()) {
      return Response.text(405, "only GET is served");
    } else if (request.isRebound()) {
      return Response.text(403, "this port is on loopback: call it localhost or 127.0.0.1");
    }
    try {
      return ifAllowed(
          request,
          "observe the whole cluster",
          node.mayObserve(callerOf(request)),
          () -> observe(request));
    } catch (IllegalArgumentException e) {
      return Response.text(400, e.getMessage());
    } catch (BraidException e) {
      return Response.text(503, e.getMessage());
    } catch (RuntimeException e) {
      LOG.warn("the console could not answer", e);
      return Response.text(500, "something went wrong: see this node's log");
    }
  }

  private Response probe(Request request) {
    Function<Boolean, Response> answer =
        request.path().startsWith("/ready") ? Console::ready : _ -> Response.text(200, "alive");
    return readiness.run().map(answer).orElse(STUCK);
  }

  private Response observe(Request request) {
    return switch (request.path()) {
      case "/metrics" -> within(scrapes, () -> vitals.run().map(Console::metrics).orElse(STUCK));
      case "/api/cluster" -> within(views, () -> Response.json(api.cluster()));
      case "/api/topic" ->
          within(views, () -> Response.json(api.topic(request.parameter("topic"))));
      case "/api/trace" -> trace(request);
      default -> Assets.at(request.path());
    };
  }

  private static Response ready(boolean isReady) {
    return isReady ? Response.text(200, "ready") : Response.text(503, "not ready");
  }

  private static Response metrics(Vitals now) {
    return new Response(
        200, "text/plain; version=0.0.4; charset=utf-8", Metrics.scrape(now).getBytes(UTF_8));
  }

  private Response trace(Request request) {
    String topic = request.parameter("topic");
    String key = request.parameter("key");
    String subKey = request.parameter("sub_key");
    String from = request.parameterOrEmpty("from");
    String to = request.parameterOrEmpty("to");
    return ifAllowed(
        request,
        "consume topic " + topic,
        node.mayRead(callerOf(request), topic),
        () -> within(traces, () -> Response.json(api.trace(topic, key, subKey, from, to))));
  }

  private Response ifAllowed(
      Request request, String deed, Node.Admission admission, Supplier<Response> work) {
    if (admission != Node.Admission.ALLOWED) {
      node.onRefused(callerOf(request), deed);
    }
    return switch (admission) {
      case ALLOWED -> work.get();
      case UNKNOWN -> Response.text(401, "give a certificate, or a token as bearer or password");
      case FORBIDDEN -> Response.text(403, "no rule allows you this");
    };
  }

  private static Response within(Semaphore limit, Supplier<Response> work) {
    if (!limit.tryAcquire()) {
      return Response.text(429, "too many are asking at once: try again");
    }
    try {
      return work.get();
    } finally {
      limit.release();
    }
  }
}
