package dev.braid.sim.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.sim.check.Sent.Answer;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Every send, its answer, and where it was found stored. Checks promises 1, 4 and 5 as it goes. */
public final class History {
  private record Stream(long producer, String key, String subKey) {}

  private record Place(long lane, long offset) {}

  private final World world;
  private final int majority;
  private final List<Sent> sends = new ArrayList<>();
  private final Map<MessageId, Sent> byId = new HashMap<>();
  private final Map<Stream, Sent> latest = new HashMap<>();
  private final Map<Place, Sent> byPlace = new HashMap<>();
  private int pending;
  private double noise = 1;

  public History(World world, int majority) {
    this.world = world;
    this.majority = majority;
  }

  /** The next to be sent. Its value is unique, so that a copy shows on any disk, under any ID. */
  public Message nextMessage(String key, String subKey, int valueBytes) {
    return Message.of(key, subKey, Marker.value(sends.size(), valueBytes, noise));
  }

  /** The share of each value that does not compress. At first it is all, so values fill disks. */
  public void setNoise(double share) {
    noise = share;
  }

  public Sent send(String topic, MessageId id, Message message) {
    Stream stream = new Stream(id.producer(), message.key(), message.subKey());
    Sent sent = new Sent(topic, id, message, world.now(), latest.get(stream));
    sends.add(sent);
    byId.put(id, sent);
    latest.put(stream, sent);
    pending++;
    return sent;
  }

  public void onSynced(int node, byte[] bytes) {
    Marker.find(bytes, sends.size(), number -> sends.get(number).syncedOn.set(node));
  }

  public void onAnswer(Sent sent, Answer answer) {
    Promise.ONCE.require(sent.answer == Answer.PENDING, () -> sent + " is answered twice");
    sent.answer = answer;
    sent.answeredAt = world.now();
    pending--;
    if (answer == Answer.SAVED) {
      requireSynced(sent);
    }
    requireWritable(sent);
  }

  /**
   * Takes a sighting of a stored message, by a worker or by any other reader. A dead letter, stored
   * or replayed, is a copy, and says nothing of where the original is.
   */
  public Sent onRead(Delivery delivery) {
    byte[] original = delivery.message().headers().get("braid.dead-letter.id");
    Sent sent =
        byId.get(original == null ? delivery.id() : MessageId.parse(new String(original, UTF_8)));
    Promise.INTACT.require(
        sent != null && isSame(sent.message, delivery.message()),
        () -> delivery + " was never sent");
    if (original != null || delivery.lane() == Delivery.REPLAYED) {
      return sent;
    } else if (sent.stored == null) {
      sent.stored = delivery;
      Sent other = byPlace.put(new Place(delivery.lane(), delivery.offset()), sent);
      Promise.ONCE.require(other == null, () -> sent + " has the place of " + other);
      requireSynced(sent);
      requireWritable(sent);
    }
    Promise.ONCE.require(
        sent.stored.lane() == delivery.lane() && sent.stored.offset() == delivery.offset(),
        () -> sent + " is also at " + delivery.lane() + "@" + delivery.offset());
    return sent;
  }

  private static boolean isSame(Message one, Message other) {
    return one.key().equals(other.key())
        && one.subKey().equals(other.subKey())
        && Arrays.equals(one.value(), other.value());
  }

  private void requireSynced(Sent sent) {
    Promise.SYNCED.require(
        sent.syncedOn.cardinality() >= majority,
        () -> sent + " is synced only on nodes " + sent.syncedOn);
  }

  private static void requireWritable(Sent sent) {
    Promise.NOT_WRITTEN.require(
        sent.stored == null || sent.answer != Answer.NOT_WRITTEN, () -> sent + " was read");
  }

  /** Two disks have gone back, and lost these. Their places may be given again. */
  public void onRolledBack(List<Sent> lost) {
    for (Sent sent : lost) {
      sent.stored().ifPresent(it -> byPlace.remove(new Place(it.lane(), it.offset())));
      sent.stored = null;
      sent.rolledBack = true;
    }
  }

  /** The message that a reader has seen at this place, if any. */
  public Optional<Sent> at(long lane, long offset) {
    return Optional.ofNullable(byPlace.get(new Place(lane, offset)));
  }

  public List<Sent> sends() {
    return Collections.unmodifiableList(sends);
  }

  /** How many sends are unanswered. */
  public int pending() {
    return pending;
  }
}
