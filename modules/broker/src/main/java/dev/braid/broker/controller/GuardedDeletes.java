package dev.braid.broker.controller;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.cluster.PeerMessage.AskUnread;
import dev.braid.broker.controller.Decisions.Decision;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Ticket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Permits a delete only if it drops nothing unread. Every log is asked twice: first while the topic
 * is open, so that most refusals hold up no write; and then while it is closing, when no message
 * can follow the answer. A group's delete closes nothing: the topic keeps a later message, just as
 * if it had come after the delete.
 *
 * <p>Only an attempt of the command closes or deletes. All else here is in memory and ends by
 * itself, and the topic is then reopened, as it is by the next leader. See journal/commands.md.
 */
final class GuardedDeletes {
  private static final long POLL_NANOS = 50 * Clock.MILLISECOND;

  /** For each of the two questions. A write that has waited so long is still brief. */
  private static final long PATIENCE_NANOS = 3 * Clock.SECOND;

  /** How long a refusal waits for its command's next attempt. */
  private static final long KEEP_NANOS = 3 * Clock.SECOND;

  private static final Decision NOT_YET =
      Decision.refuse(Problem.Code.UNAVAILABLE, "the logs have yet to say what is unread");

  /** What the logs' answers are about. If it changes, they are all asked again. */
  private record Basis(
      TopicInfo topic, List<GroupInfo> groups, List<LaneInfo> lanes, List<Integer> logs) {}

  private static final class Inquiry {
    final List<AskUnread> unanswered = new ArrayList<>();
    Ticket ticket;
    int group;
    Basis basis;
    long until;

    /** Why the delete is refused; or null. */
    String objection;
  }

  private final NodeContext node;
  private final ClusterMetadata metadata;
  private final Runnable propose;
  private final Map<Integer, Inquiry> byTopic = new TreeMap<>();
  private boolean polling;

  GuardedDeletes(NodeContext node, ClusterMetadata metadata, Runnable propose) {
    this.node = node;
    this.metadata = metadata;
    this.propose = propose;
  }

  Decision permit(Operation operation, Optional<Ticket> ticket, Decision wanted) {
    if (wanted.changes().isEmpty()) {
      return wanted;
    } else if (operation instanceof Operation.DeleteTopic it && it.ifRead()) {
      TopicInfo topic = metadata.topic(it.topic()).orElseThrow();
      return decide(ticket.orElseThrow(), topic, AskUnread.EVERY_GROUP, wanted);
    } else if (operation instanceof Operation.DeleteGroup it && it.ifRead()) {
      TopicInfo topic = metadata.topic(it.topic()).orElseThrow();
      return decide(
          ticket.orElseThrow(),
          topic,
          metadata.group(topic.id(), it.group()).orElseThrow().id(),
          wanted);
    }
    return wanted;
  }

  private Decision decide(Ticket ticket, TopicInfo topic, int group, Decision delete) {
    Inquiry inquiry = byTopic.get(topic.id());
    if (inquiry == null || (inquiry.objection != null && !inquiry.ticket.equals(ticket))) {
      inquiry = begin(topic, group);
    } else if (inquiry.group != group) {
      return NOT_YET;
    }
    inquiry.ticket = ticket;
    review(topic, inquiry);
    if (inquiry.objection != null) {
      byTopic.remove(topic.id());
      return Decision.refuse(
          Problem.Code.INVALID, Operation.DeleteTopic.UNREAD + inquiry.objection);
    } else if (!inquiry.unanswered.isEmpty()) {
      return NOT_YET;
    } else if (group == AskUnread.EVERY_GROUP && !topic.closing()) {
      inquiry.until = node.nanos() + PATIENCE_NANOS;
      return new Decision(List.of(closing(topic, true)), NOT_YET.result());
    }
    byTopic.remove(topic.id());
    return delete;
  }

  private Inquiry begin(TopicInfo topic, int group) {
    Inquiry inquiry = new Inquiry();
    inquiry.group = group;
    inquiry.until = node.nanos() + PATIENCE_NANOS;
    byTopic.put(topic.id(), inquiry);
    if (!polling) {
      polling = true;
      node.loop().execute(this::poll);
    }
    return inquiry;
  }

  private static Change closing(TopicInfo topic, boolean closing) {
    return new Change.TopicChanged(topic.withClosing(closing), List.of());
  }

  List<Change> reopenings() {
    return metadata.topics().stream()
        .filter(TopicInfo::closing)
        .filter(it -> !byTopic.containsKey(it.id()) || byTopic.get(it.id()).objection != null)
        .map(it -> closing(it, false))
        .toList();
  }

  private void poll() {
    byTopic.keySet().removeIf(topic -> metadata.topic(topic).isEmpty());
    byTopic.values().removeIf(it -> node.nanos() >= it.until + KEEP_NANOS);
    polling = !byTopic.isEmpty();
    if (polling) {
      byTopic.forEach((topic, it) -> review(metadata.topic(topic).orElseThrow(), it));
      byTopic.values().forEach(it -> it.unanswered.forEach(node.peers()::sendToLeader));
      node.loop().schedule(POLL_NANOS, this::poll);
      propose.run();
    }
  }

  private void review(TopicInfo topic, Inquiry inquiry) {
    if (inquiry.objection != null) {
      return;
    }
    Basis basis = basisOf(topic);
    if (node.nanos() >= inquiry.until) {
      object(
          inquiry,
          inquiry.unanswered.isEmpty()
              ? "the command did not return in time"
              : "log " + inquiry.unanswered.getFirst().log() + " did not answer");
    } else if (!basis.equals(inquiry.basis)) {
      inquiry.basis = basis;
      inquiry.unanswered.clear();
      for (int log : basis.logs) {
        inquiry.unanswered.add(
            new AskUnread(
                log, topic.id(), inquiry.group, metadata.point(), metadata.catalogVersion()));
      }
      // The logs have forgotten such a group.
      basis.groups.stream()
          .filter(it -> inquiry.group == AskUnread.EVERY_GROUP || inquiry.group == it.id())
          .filter(GroupInfo::isOvertaken)
          .forEach(
              it -> object(inquiry, "group " + it.name() + " has been overtaken by retention"));
    }
  }

  /** Any log that has formed may have a lane of the topic, from a seal that is not yet known. */
  private Basis basisOf(TopicInfo topic) {
    List<LaneInfo> lanes =
        metadata.lineage().lanes().stream().filter(it -> it.topic() == topic.id()).toList();
    return new Basis(
        topic,
        metadata.groups().stream().filter(it -> it.topic() == topic.id()).toList(),
        lanes,
        metadata.logsOfLanes().stream()
            .filter(log -> log.term() > 0 || lanes.stream().anyMatch(it -> it.log() == log.id()))
            .map(LogInfo::id)
            .toList());
  }

  private static void object(Inquiry inquiry, String why) {
    inquiry.objection = why;
    inquiry.unanswered.clear();
  }

  void hear(PeerMessage.Unread answer) {
    Inquiry inquiry = byTopic.get(answer.question().topic());
    if (inquiry != null && inquiry.unanswered.remove(answer.question())) {
      answer.objection().ifPresent(why -> object(inquiry, why));
    }
  }

  /** This leader has been deposed. */
  void stop() {
    byTopic.clear();
  }
}
