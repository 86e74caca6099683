package dev.braid.sim.cluster;

import static dev.braid.protocol.port.Clock.MILLISECOND;

import dev.braid.client.ProducerOptions;
import dev.braid.client.core.Contact;
import dev.braid.client.core.producer.NamedProducerCore;
import dev.braid.client.core.producer.NumberedSend;
import dev.braid.client.core.producer.ProducerBudget;
import dev.braid.client.core.producer.ProducerCore;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.NumberOutcome;
import dev.braid.protocol.wire.Numbering;
import dev.braid.sim.check.History;
import dev.braid.sim.check.Promise;
import dev.braid.sim.check.Sent;
import dev.braid.sim.check.Sent.Answer;
import dev.braid.sim.world.Dice;
import dev.braid.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;

/**
 * An application's outbox table, and the copies of the named producer that publish it. A row counts
 * as saved once any copy has had it confirmed. A copy that stops is restarted, and replays.
 */
public final class SimOutbox {
  private static final long RESTART_NANOS = 100 * MILLISECOND;

  private final SimCluster cluster;
  private final Contact contact;
  private final History history;
  private final String topic;
  private final long id;
  private final List<Sent> rows = new ArrayList<>();
  private final List<Copy> copies = new ArrayList<>();
  private long nextNumber;

  /** Null until the first mistake. */
  private Machine faulty;

  /** The rows before this index have been deleted, so a copy that starts does not replay them. */
  private int deleted;

  SimOutbox(SimCluster cluster, Contact contact, String topic, String name) {
    this.cluster = cluster;
    this.contact = contact;
    this.history = cluster.history();
    this.topic = topic;
    this.id = Identities.ofNamedProducer("", topic, name);
  }

  /** Adds a row, which every running copy sends. */
  public Sent add(String key, String subKey, int valueBytes) {
    Message message = history.nextMessage(key, subKey, valueBytes);
    byte[] record = Records.encodeNumbered(id, nextNumber++, message);
    Sent row = history.send(topic, Records.id(record, 0, record.length), message);
    rows.add(row);
    copies.forEach(Copy::sendNewRows);
    return row;
  }

  /** Leaves a gap in the numbers. */
  public void skip(long numbers) {
    nextNumber += numbers;
  }

  /** Deletes the confirmed rows before the oldest unconfirmed one. */
  public void deleteConfirmed() {
    while (deleted < rows.size() && rows.get(deleted).isSaved()) {
      deleted++;
    }
  }

  /**
   * A faulty copy offers another message of a confirmed row's order, under that row's number or the
   * one before, which may have been skipped. The history would report it if it were stored.
   */
  public void misnumber(Dice dice) {
    Sent row = rows.isEmpty() ? null : dice.pick(rows);
    if (row == null || !row.isSaved()) {
      return;
    } else if (faulty == null) {
      faulty = cluster.client("faulty" + cluster.clients().size());
    } else {
      faulty.losePower();
    }
    Host host = faulty.boot();
    NamedProducerCore core = startProducer(host, ProducerOptions.DEFAULT);
    long number = Math.max(0, row.id().counter() - dice.nextInt(2));
    Message other = Message.of(row.message().key(), row.message().subKey(), new byte[0]);
    long deadlineNanos = host.loop().nanos() + ProducerOptions.DEFAULT.deadline().toNanos();
    host.loop().execute(() -> core.send(new MisnumberedSend(number, other, deadlineNanos)));
  }

  private final class MisnumberedSend extends NumberedSend {
    MisnumberedSend(long number, Message message, long deadlineNanos) {
      super(id, number, message, deadlineNanos);
    }

    @Override
    protected void onSaved(NumberOutcome outcome) {
      Promise.SAVED.require(false, () -> "a wrong message under " + number() + " is " + outcome);
    }

    @Override
    protected void onFailed(boolean isConflict, String reason) {}
  }

  private NamedProducerCore startProducer(Host host, ProducerOptions options) {
    var router =
        new ProducerCore(host, contact, topic, new ProducerBudget(options.directConnections()));
    var core = new NamedProducerCore(router, Identities.ownerOf(""), Numbering.MAX_MEMORY_MILLIS);
    host.loop().execute(() -> router.start(options.deadline().toNanos(), _ -> {}));
    return core;
  }

  /** On a machine of its own. */
  public Copy startCopy(ProducerOptions options) {
    copies.add(new Copy(cluster.client("outbox" + cluster.clients().size()), options));
    return copies.getLast();
  }

  /** One process of the application. */
  public final class Copy {
    private final Machine machine;
    private ProducerOptions options;
    private Host host;
    private NamedProducerCore core;
    private int next;

    /** Its operator sets this once retention has dropped a row that it must replay. */
    private boolean isReplaying;

    private Copy(Machine machine, ProducerOptions options) {
      this.machine = machine;
      this.options = options;
      start();
    }

    public Machine machine() {
      return machine;
    }

    /** Loses power, and with it all that it knew. */
    public void crash() {
      if (core != null) {
        core = null;
        machine.losePower();
        cluster.world().after(RESTART_NANOS, this::start);
      }
    }

    private void start() {
      host = machine.boot();
      core = startProducer(host, options);
      next = deleted;
      sendNewRows();
    }

    private void sendNewRows() {
      NamedProducerCore sender = core;
      for (; sender != null && next < rows.size(); next++) {
        long deadlineNanos = host.loop().nanos() + options.deadline().toNanos();
        NumberedSend send = new RowSend(rows.get(next), deadlineNanos, sender);
        host.loop().execute(() -> sender.send(send));
      }
    }

    /** A short deadline may never be met, so a copy that fails restarts with the default. */
    private void exit(NamedProducerCore failed) {
      if (core == failed) {
        options = options.withDeadline(ProducerOptions.DEFAULT.deadline());
        crash();
      }
    }

    private final class RowSend extends NumberedSend {
      private final Sent row;
      private final NamedProducerCore sender;

      RowSend(Sent row, long deadlineNanos, NamedProducerCore sender) {
        super(id, row.id().counter(), row.message(), deadlineNanos);
        this.row = row;
        this.sender = sender;
      }

      @Override
      protected boolean takesUnproved() {
        return isReplaying;
      }

      @Override
      protected void onSaved(NumberOutcome outcome) {
        // The history requires that even an unproved row was stored, since no rule was broken.
        if (!row.isSaved()) {
          history.onAnswer(row, Answer.SAVED);
        }
      }

      @Override
      protected void onFailed(boolean isConflict, String reason) {
        // A row that is refused, and was never confirmed, has been passed by a later one.
        Promise broken = row.isSaved() ? Promise.ONCE : Promise.NO_GAPS;
        broken.require(!isConflict, () -> row + " never changed, yet failed: " + reason);
        isReplaying |= reason.equals(whyUnproved());
        cluster.world().after(0, () -> exit(sender));
      }
    }
  }
}
