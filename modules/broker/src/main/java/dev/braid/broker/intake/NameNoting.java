package dev.braid.broker.intake;

import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.NameNotes;
import dev.braid.broker.lane.NameNotes.Cause;
import dev.braid.broker.lane.NameNotes.Doubt;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.NodeReport.Notice;
import dev.braid.protocol.model.TopicInfo;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's view of its log's {@link NameNotes}, with those that it has yet to commit. A note
 * enters the log ahead of the append that caused it. Before format 6 it lasts for the term.
 */
final class NameNoting {
  private static final Logger LOG = LoggerFactory.getLogger(NameNoting.class);

  /** A doubt is a problem for so long. */
  private static final long LOUD_MILLIS = 24 * 3_600_000L;

  /** More doubts of the same kind are only counted for so long. */
  private static final long RENEW_MILLIS = 3_600_000L;

  private final LeaderContext context;
  private final NameNotes committed;
  private final NameNotes own = new NameNotes();
  private boolean awaitsFormat;

  NameNoting(LeaderContext context) {
    this.context = context;
    this.committed = context.lanes().namedProducers().notes();
  }

  void note(NameNotes.Image news) {
    if (committed.lacks(news) && own.lacks(news)) {
      own.merge(news);
      propose(news);
    }
  }

  private void propose(NameNotes.Image news) {
    if (context.node().format().get() < NameNotes.FORMAT) {
      awaitsFormat = true;
    } else {
      int topic = news.topics().getFirst().topic();
      context
          .proposals()
          .hurry(new Command.LearnNames(topic, Optional.of(news), List.of()), _ -> {});
    }
  }

  /** The rules may cease to name it. Every topic may have had the empty one. */
  void notePrincipal(int topic, String principal) {
    if (!principal.isEmpty() && committed.lacks(topic, principal)) {
      note(NameNotes.ofPrincipal(topic, principal));
    }
  }

  Stream<String> principalsOf(int topic) {
    return Stream.concat(committed.principalsOf(topic).stream(), own.principalsOf(topic).stream());
  }

  /** Empty unless this principal is one of them. */
  Set<String> sharersWith(int topic, String principal) {
    Set<String> saved = committed.sharersOf(topic);
    Set<String> unsaved = own.sharersOf(topic);
    if (!saved.contains(principal) && !unsaved.contains(principal)) {
      return Set.of();
    } else if (saved.containsAll(unsaved)) {
      return saved;
    }
    Set<String> all = new TreeSet<>(saved);
    all.addAll(unsaved);
    return all;
  }

  boolean areApart(int topic, long producer, long other) {
    return committed.areApart(topic, producer, other) || own.areApart(topic, producer, other);
  }

  /** Of an append that is admitted, though it may be a second copy. */
  void doubt(Arrival append, Cause cause) {
    context.mark("named.doubtful");
    if (!hasDoubt(append, cause, RENEW_MILLIS)) {
      String principal = append.client.principal();
      var doubt =
          new Doubt(principal, cause, append.producer, append.counter(), context.logMillis());
      note(NameNotes.of(append.topic, doubt));
      context.metadata().topic(append.topic).ifPresent(it -> LOG.warn("{}", describe(it, doubt)));
    }
  }

  boolean isDoubted(Arrival append, Cause cause) {
    return hasDoubt(append, cause, LOUD_MILLIS);
  }

  private boolean hasDoubt(Arrival append, Cause cause, long withinMillis) {
    return doubtsOf(append.topic, withinMillis)
        .anyMatch(it -> it.cause() == cause && it.principal().equals(append.client.principal()));
  }

  private Stream<Doubt> doubtsOf(int topic, long withinMillis) {
    return Stream.concat(committed.doubtsOf(topic).stream(), own.doubtsOf(topic).stream())
        .filter(it -> context.logMillis() - it.millis() < withinMillis)
        .distinct();
  }

  Stream<Notice> notices() {
    return context.lanes().catalog().topics().stream()
        .flatMap(
            topic ->
                doubtsOf(topic.id(), LOUD_MILLIS)
                    .filter(it -> !isSettled(topic, it))
                    .map(it -> new Notice(true, describe(topic, it))));
  }

  /** By an operator, who has said whose the name is. */
  private boolean isSettled(TopicInfo topic, Doubt doubt) {
    return doubt.cause() == Cause.NAMESAKE
        && context.node().facts().nameRules().aliasOf(doubt.principal(), topic.name()).isPresent();
  }

  private static String describe(TopicInfo topic, Doubt doubt) {
    String why =
        switch (doubt.cause()) {
          case NAMESAKE ->
              ("another principal had passed those numbers under the same name, and its rows could"
                      + " not be compared. If %1$s has a different producer, add 'alias %1$s %1$s"
                      + " %2$s' to the rules. If it was renamed, add 'alias %1$s FORMER %2$s', and"
                      + " look for the rows' contents twice in your ledger")
                  .formatted(
                      doubt.principal().isEmpty() ? "NAME" : doubt.principal(), topic.ownName());
          case DROPPED_NAME ->
              "its name may have been dropped for room, and no retained row shows how far it had"
                  + " got. A second copy has the same ID as the first";
        };
    return "topic %s may have second copies from producer %x, as of its number %d at %s: %s"
        .formatted(
            topic.name(),
            doubt.producer(),
            doubt.number(),
            Instant.ofEpochMilli(doubt.millis()),
            why);
  }

  void tick() {
    own.forget(context.lanes()::isDeleted);
    if (awaitsFormat && context.node().format().get() >= NameNotes.FORMAT) {
      awaitsFormat = false;
      for (TopicInfo topic : context.lanes().catalog().topics()) {
        own.export(it -> it == topic.id()).ifPresent(this::propose);
      }
    }
  }
}
