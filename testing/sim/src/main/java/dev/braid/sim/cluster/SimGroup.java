package dev.braid.sim.cluster;

import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.MessageId;
import dev.braid.sim.check.Calls;
import dev.braid.sim.check.GroupHistory;
import dev.braid.sim.check.History;
import dev.braid.sim.check.Leases;
import dev.braid.sim.check.Lineage;
import dev.braid.sim.check.Sent;
import java.util.List;
import java.util.function.Predicate;

/** A consumer group, and the checks on all that its workers handle. */
public final class SimGroup {
  private final String topic;
  private final String name;
  private final GroupSettings settings;
  private final History history;
  private final Calls calls;

  private final Leases leases = new Leases();
  private GroupHistory handled;

  SimGroup(String topic, String name, GroupSettings settings, History history, Calls calls) {
    this.topic = topic;
    this.name = name;
    this.settings = settings;
    this.history = history;
    this.calls = calls;
    this.handled = new GroupHistory(topic, name, settings.strict());
  }

  public String topic() {
    return topic;
  }

  public String name() {
    return name;
  }

  /** Each message once, in the order in which any worker first handled it. */
  public List<Sent> handled() {
    return handled.handled();
  }

  public int redeliveries() {
    return handled.redeliveries();
  }

  /** Whether it has handled every message that is known to be stored. */
  public boolean hasCaughtUp() {
    return handled.firstOwed(history).isEmpty();
  }

  /** Excuses it from what was sent before this time, as for a group that starts at the end. */
  public void owedSince(long nanos) {
    handled.owedSince(nanos);
  }

  /** Excuses it from a message that an operator skips or discards. */
  public void maySkip(MessageId id) {
    handled.maySkip(id);
  }

  /** Lets children come before these messages, whose sub-keys may be stuck, and before no other. */
  public void mayPass(Predicate<Delivery> deliveries) {
    handled.mayPass(deliveries);
  }

  /** Starts its history afresh, so that after a seek it is owed everything again, in order. */
  public void forget() {
    handled = new GroupHistory(topic, name, settings.strict());
  }

  /** For a seek under way: forgets its history, and checks nothing until {@link #checkSince}. */
  public void startAfresh() {
    forget();
    handled.ignoreBefore(Long.MAX_VALUE);
  }

  /** Checks what is sent from this time on. Earlier messages may be skipped, or come again. */
  public void checkSince(long nanos) {
    handled.ignoreBefore(nanos);
  }

  public boolean hasHandled(Sent sent) {
    return handled.hasHandled(sent);
  }

  public String debt() {
    return name + " never got " + handled.firstOwed(history).orElseThrow();
  }

  void requireParentsFirst(Lineage lineage) {
    handled.requireParentsFirst(lineage);
  }

  Sent onHandled(Delivery delivery) {
    Sent sent = history.onRead(delivery);
    handled.onHandled(sent, delivery);
    return sent;
  }

  GroupSettings settings() {
    return settings;
  }

  Calls calls() {
    return calls;
  }

  Leases leases() {
    return leases;
  }
}
