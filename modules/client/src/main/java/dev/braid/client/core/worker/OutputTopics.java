package dev.braid.client.core.worker;

import dev.braid.client.core.Call;
import dev.braid.client.core.Contact;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Output;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** The topics to which a worker may forward. It knows their IDs before it joins its group. */
public final class OutputTopics {
  public static final OutputTopics NONE = new OutputTopics(List.of());
  private static final int MOST = 64;

  private final List<String> names;
  private final Map<String, Integer> ids = new ConcurrentHashMap<>();

  public OutputTopics(List<String> names) {
    this.names = names.stream().distinct().toList();
    if (this.names.size() > MOST) {
      throw new IllegalArgumentException("a worker may forward to " + MOST + " topics at most");
    }
  }

  public boolean isEmpty() {
    return names.isEmpty();
  }

  /** In the order of their names, once the worker has joined. */
  public List<Integer> ids() {
    return names.stream().map(ids::get).toList();
  }

  void find(
      Host host, Contact contact, long timeoutNanos, Runnable found, Consumer<Problem> failed) {
    String name = names.stream().filter(it -> !ids.containsKey(it)).findFirst().orElse(null);
    if (name == null) {
      found.run();
      return;
    }
    Call.start(
        host,
        contact,
        new Operation.FindOutputTopic(name),
        timeoutNanos,
        result -> {
          if (result instanceof Result.TopicMap map) {
            ids.put(name, map.topic());
            find(host, contact, timeoutNanos, found, failed);
          } else {
            Problem problem = Result.problemOf(result);
            String why = "cannot forward to topic " + name + ": " + problem.message();
            failed.accept(new Problem(problem.code(), why));
          }
        });
  }

  /** For one message of a call. */
  public Collector collectorFor(HandlerCall call, int index) {
    return new Collector(call.messages.get(index));
  }

  /** Gathers one attempt's outputs of one message. Any thread may use it. */
  public final class Collector {
    private final Pending message;
    private final List<Output> outputs = new ArrayList<>(1);
    private int bytes;
    private boolean isClosed;

    private Collector(Pending message) {
      this.message = message;
    }

    /** Throws {@link IllegalArgumentException} for another topic, or beyond a limit. */
    public synchronized void add(String topic, Message output) {
      Integer id = ids.get(topic);
      if (isClosed) {
        throw new IllegalStateException("the call has ended, so it can forward nothing more");
      } else if (id == null) {
        throw new IllegalArgumentException(
            "this worker forwards to " + names + ", and not to " + topic);
      }
      Output next = Output.of(message.offset(), id, output);
      if (outputs.size() == Output.MOST_PER_INPUT
          || bytes + next.bytes() > Output.BYTES_PER_INPUT) {
        throw new IllegalArgumentException(
            "one message may have " + Output.MOST_PER_INPUT + " outputs, of 1 MiB in all");
      }
      bytes += next.bytes();
      outputs.add(next);
    }

    /** The handler has returned. They count if its call is then ended as a success. */
    public synchronized void keep() {
      close();
      message.outputs = outputs;
    }

    public synchronized void close() {
      isClosed = true;
    }
  }
}
