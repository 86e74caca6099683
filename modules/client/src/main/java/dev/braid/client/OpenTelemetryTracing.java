package dev.braid.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import io.opentelemetry.api.OpenTelemetry;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanBuilder;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.Scope;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.context.propagation.TextMapPropagator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Gives each send and handler call a span, and carries the W3C trace context between them in the
 * headers {@code traceparent} and {@code tracestate}. It needs {@code
 * io.opentelemetry:opentelemetry-api}.
 *
 * <p>It adds no header for a {@link NamedProducer}, whose replay must be the same message. Save
 * {@link #currentHeaders} with the row instead.
 */
public final class OpenTelemetryTracing extends Telemetry {
  private static final TextMapPropagator W3C = W3CTraceContextPropagator.getInstance();

  private static final TextMapGetter<Message> HEADERS =
      new TextMapGetter<>() {
        @Override
        public Iterable<String> keys(Message message) {
          return message.headers().keySet();
        }

        @Override
        public String get(Message message, String name) {
          byte[] value = message.headers().get(name);
          return value == null ? null : new String(value, UTF_8);
        }
      };

  private final Tracer tracer;

  public OpenTelemetryTracing(OpenTelemetry openTelemetry) {
    this.tracer = openTelemetry.getTracer("dev.braid.client");
  }

  /** The headers that name this thread's span. There are none if it has no span. */
  public static Map<String, byte[]> currentHeaders() {
    return headersOf(Context.current());
  }

  private static Map<String, byte[]> headersOf(Context context) {
    Map<String, byte[]> headers = new LinkedHashMap<>();
    W3C.inject(context, headers, (map, name, value) -> map.put(name, value.getBytes(UTF_8)));
    return headers;
  }

  @Override
  Supplier<Observation> ofSends(String topic) {
    return () -> new Traced(span("send", topic, SpanKind.PRODUCER).startSpan());
  }

  /** It links to every message. A span has one parent, so that of a batch has none. */
  @Override
  Function<List<Delivery>, Observation> ofCalls(String topic, String group) {
    return batch -> {
      SpanBuilder span = span("process", topic, SpanKind.CONSUMER);
      span.setAttribute("messaging.consumer.group.name", group);
      if (batch.size() == 1) {
        span.setParent(contextOf(batch.get(0)));
        span.setAttribute("messaging.message.id", batch.get(0).id().toString());
      } else {
        span.setNoParent().setAttribute("messaging.batch.message_count", batch.size());
      }
      batch.forEach(it -> span.addLink(Span.fromContext(contextOf(it)).getSpanContext()));
      return new Traced(span.startSpan());
    };
  }

  private static Context contextOf(Delivery delivery) {
    return W3C.extract(Context.root(), delivery.message(), HEADERS);
  }

  private SpanBuilder span(String operation, String topic, SpanKind kind) {
    return tracer
        .spanBuilder(operation + " " + topic)
        .setSpanKind(kind)
        .setAttribute("messaging.system", "braid")
        .setAttribute("messaging.operation.name", operation)
        .setAttribute("messaging.operation.type", operation)
        .setAttribute("messaging.destination.name", topic);
  }

  private record Traced(Span span) implements Observation {
    @Override
    public Message stamp(Message message) {
      if (message.headers().containsKey("traceparent")) {
        return message;
      }
      Map<String, byte[]> headers = headersOf(Context.root().with(span));
      headers.putAll(message.headers());
      Message stamped = new Message(message.key(), message.subKey(), headers, message.value());
      return surelyFits(stamped) ? stamped : message;
    }

    @Override
    public <T, E extends Exception> T around(Step<T, E> step) throws E {
      try (Scope unused = span.makeCurrent()) {
        return step.run();
      }
    }

    /** A failure's text may hold a payment's details, so only its type is recorded. */
    @Override
    public void end(Throwable failure) {
      if (failure != null) {
        span.setStatus(StatusCode.ERROR).setAttribute("error.type", failure.getClass().getName());
      }
      span.end();
    }
  }

  /** Tracing must not make a send fail. A character takes at most three bytes. */
  private static boolean surelyFits(Message message) {
    long bytes = message.value().length + 3L * (message.key().length() + message.subKey().length());
    for (Map.Entry<String, byte[]> header : message.headers().entrySet()) {
      bytes += 3L * header.getKey().length() + header.getValue().length;
    }
    return bytes <= Limits.MESSAGE_BYTES && message.headers().size() <= Limits.HEADERS;
  }
}
