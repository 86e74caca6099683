package dev.braid.sim.cluster;

import dev.braid.client.ProducerOptions;
import dev.braid.client.core.Contact;
import dev.braid.client.core.producer.ProducerBudget;
import dev.braid.client.core.producer.ProducerCore;
import dev.braid.client.core.producer.Send;
import dev.braid.client.core.producer.SurgingKeys;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.port.Host;
import dev.braid.sim.check.History;
import dev.braid.sim.check.Sent;
import dev.braid.sim.check.Sent.Answer;
import dev.braid.sim.world.Machine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** The real producer logic on a machine of its own, with every send and answer recorded. */
public final class SimProducer {
  private static final int VALUE_BYTES = 16;

  private final Machine machine;
  private final Host host;
  private final History history;
  private final String topic;
  private final long deadlineNanos;
  private final ProducerCore core;
  private final SurgingKeys surges = new SurgingKeys();
  private final long id;
  private final List<Sent> sends = new ArrayList<>();
  private final ArrayDeque<Attempts> failed = new ArrayDeque<>();
  private long resendNanos;
  private int pending;
  private boolean ready;
  private boolean stopped;

  SimProducer(
      Machine machine, Contact contact, History history, String topic, ProducerOptions options) {
    this.machine = machine;
    this.host = machine.boot();
    this.history = history;
    this.topic = topic;
    this.deadlineNanos = options.deadline().toNanos();
    this.core =
        new ProducerCore(host, contact, topic, new ProducerBudget(options.directConnections()));
    this.id =
        contact.secret().isEmpty()
            ? host.random().nextLong(1, Long.MAX_VALUE)
            : Identities.idOf(contact.secret());
    host.loop()
        .execute(
            () ->
                core.start(
                    deadlineNanos,
                    problem -> {
                      ready = problem.isEmpty();
                      stopped |= problem.isPresent();
                    }));
  }

  public Sent send(String key, String subKey) {
    return send(key, subKey, VALUE_BYTES);
  }

  /** Hands the message to the producer's loop, and returns before any time passes. */
  public Sent send(String key, String subKey, int valueBytes) {
    Message message = history.nextMessage(key, subKey, valueBytes);
    byte[] record = Records.encode(id, sends.size(), host.loop().nanos(), message);
    Sent sent = history.send(topic, Records.id(record, 0, record.length), message);
    sends.add(sent);
    pending++;
    Attempts send = new Attempts(sent, record);
    surges.classify(send, host.loop().nanos());
    // As in the threaded producer, a send fails with the one ahead even on its way to the loop.
    host.loop()
        .execute(
            () -> {
              resendFailed();
              if (sent.isDoomed()) {
                answer(sent, Answer.NOT_WRITTEN);
              } else {
                core.send(send);
              }
            });
    return sent;
  }

  /** From now on it resends failed messages, until they are this old. Only then is one answered. */
  public void resendFor(long nanos) {
    resendNanos = nanos;
  }

  /** In order, and ahead of any new send. Once one is given up, so are those queued behind it. */
  private void resendFailed() {
    for (Attempts send = failed.poll(); send != null; send = failed.poll()) {
      if (send.isRetriable() && send.mayBeResent() && !send.sent.isDoomed()) {
        core.resend(send, host.loop().nanos() + deadlineNanos);
      } else {
        send.giveUp();
      }
    }
  }

  private final class Attempts extends Send {
    final Sent sent;
    final long resendUntil = host.loop().nanos() + resendNanos;

    Attempts(Sent sent, byte[] record) {
      super(record, host.loop().nanos() + deadlineNanos);
      this.sent = sent;
    }

    @Override
    protected void saved() {
      answer(sent, Answer.SAVED);
    }

    @Override
    protected void failed(String reason) {
      if (resendNanos == 0) {
        giveUp();
      } else if (failed.add(this) && failed.size() == 1) {
        host.loop().execute(SimProducer.this::resendFailed);
      }
    }

    @Override
    protected boolean mayBeResent() {
      return sent.answer() == Answer.PENDING && host.loop().nanos() < resendUntil;
    }

    void giveUp() {
      answer(sent, mayBeWritten() ? Answer.UNKNOWN : Answer.NOT_WRITTEN);
    }
  }

  private void answer(Sent sent, Answer answer) {
    if (machine.isUp()) {
      pending--;
      history.onAnswer(sent, answer);
    }
  }

  /** Stops as an application would stop it, with an honest answer for each unanswered send. */
  public void abort() {
    stopped = true;
    host.loop().execute(() -> core.stop("the producer was aborted"));
  }

  /** Dies with its machine. Whatever is unanswered stays unknown. */
  public void crash() {
    stopped = true;
    machine.losePower();
    sends.stream()
        .filter(sent -> sent.answer() == Answer.PENDING)
        .forEach(sent -> history.onAnswer(sent, Answer.UNKNOWN));
    pending = 0;
  }

  public long id() {
    return id;
  }

  public boolean isReady() {
    return ready;
  }

  public boolean isStopped() {
    return stopped;
  }

  /** How many of its sends are unanswered. */
  public int pending() {
    return pending;
  }

  public ProducerCore core() {
    return core;
  }

  public Machine machine() {
    return machine;
  }
}
