package dev.braid.archive.restore;

import dev.braid.archive.format.Archive;
import dev.braid.archive.format.Manifest;
import dev.braid.archive.format.TopicState;
import dev.braid.client.Admin;
import dev.braid.client.BraidException;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Problem;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds a topic as of one manifest, with its messages' IDs, its settings and its groups. It
 * works under another name until all is there, so no client can use half a topic.
 */
public final class Restore {
  private static final Logger LOG = LoggerFactory.getLogger(Restore.class);
  private static final TopicSettings KEEP_ALL =
      TopicSettings.DEFAULT
          .withSplitting(false)
          .withRetention(Duration.ofMillis(TopicSettings.UNLIMITED));

  private final Admin admin;
  private final TopicState state;
  private final RestorePlan plan;
  private final String name;
  private final String draft;
  private long messages;

  /** The topic gets the given name, which no other may have. */
  public Restore(Admin admin, Archive archive, Manifest manifest, Scope scope, String name) {
    this.admin = admin;
    this.state = manifest.topic();
    this.plan = new RestorePlan(archive, manifest, scope);
    this.name = name;
    this.draft = name + TopicInfo.RESTORING;
  }

  /** Returns how many messages it restored, and tells that as it grows. */
  public long run(LongConsumer progress) {
    ClusterView view = admin.cluster();
    if (view.topic(name).isPresent()) {
      throw new IllegalArgumentException(
          "topic " + name + " exists: restore into another cluster, or under another name");
    } else if (view.topic(draft).isPresent()) {
      throw new IllegalArgumentException(
          "another restore is under way, or was cut short. If none is running, delete topic "
              + draft);
    }
    admin.createTopic(
        draft, state.startingLanes(), KEEP_ALL.withSubKeyHeader(state.settings().subKeyHeader()));
    TopicInfo topic = admin.cluster().topic(draft).orElseThrow();
    try {
      fill(new Importer(admin, topic, plan.cuts()), progress);
      admin.alterTopic(draft, state.settings());
      admin.finishRestore(name, topic.id());
    } catch (RuntimeException failure) {
      discard(topic);
      throw failure;
    }
    return messages;
  }

  private void fill(Importer importer, LongConsumer progress) {
    importer.leaveOut(plan.names());
    plan.leftOut().forEachOrdered(items -> items.forEach(it -> importer.leaveOut(it.record())));
    importer.flushLeftOut();
    for (int pass = 0; pass <= plan.groups().size(); pass++) {
      plan.pass(pass)
          .forEachOrdered(
              items -> {
                items.forEach(it -> importer.add(it.record()));
                messages += items.size();
                progress.accept(messages);
              });
      importer.flush();
      if (pass < plan.groups().size()) {
        TopicState.Group group = plan.groups().get(pass);
        if (group.strict()) {
          admin.ensureGroup(draft, group.name(), new GroupSettings(GroupSettings.END, true));
        } else {
          admin.ensureRelaxed(draft, group.name(), GroupSettings.END);
        }
      }
    }
    for (TopicState.Group group : plan.groups()) {
      group.deadLetters().ifPresent(it -> setDeadLetters(group.name(), it));
      if (group.passesStuck()) {
        admin.passStuck(draft, group.name(), true);
      }
      if (group.hold().isLimited()) {
        admin.limitGroup(
            draft, group.name(), Optional.of(Duration.ofMillis(group.hold().maxLagMillis())));
      }
    }
  }

  /** Without them a failing message only waits, which is no reason to go without the topic. */
  private void setDeadLetters(String group, TopicState.DeadLetters policy) {
    String without =
        "group {} is restored without dead letters, so set them with 'group alter': {}";
    if (policy.topic().isEmpty()) {
      LOG.warn(without, group, "no copier was allowed to see their topic");
      return;
    }
    try {
      admin.setDeadLetters(draft, group, policy.topic(), policy.attempts());
    } catch (BraidException e) {
      if (e.code() != Problem.Code.DENIED && e.code() != Problem.Code.INVALID) {
        throw e;
      }
      LOG.warn(without, group, e.getMessage());
    }
  }

  private void discard(TopicInfo topic) {
    try {
      if (admin.cluster().topic(draft).filter(it -> it.id() == topic.id()).isPresent()) {
        admin.deleteTopic(draft);
      }
    } catch (BraidException e) {
      LOG.warn("topic {} may be left behind: {}", draft, e.getMessage());
    }
  }
}
