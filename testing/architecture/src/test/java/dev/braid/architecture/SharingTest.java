package dev.braid.architecture;

import static com.tngtech.archunit.core.domain.JavaModifier.FINAL;
import static com.tngtech.archunit.core.domain.JavaModifier.STATIC;
import static com.tngtech.archunit.core.domain.JavaModifier.SYNTHETIC;
import static com.tngtech.archunit.core.domain.JavaModifier.VOLATILE;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A node's logs may run on other threads than the node, and the simulator shows no data race. So
 * these list all that two of those threads can reach. Before you add to a list, make sure that the
 * thing never changes once it is shared. See docs/architecture.md.
 */
class SharingTest {
  private static final String CORE = "dev\\.braid\\.(protocol|log|broker)(\\..*)?";

  /**
   * What the queues between a node and its logs carry, and what each loop is given at the start.
   */
  private static final String HANDED_OVER =
      """
      broker.BrokerSettings broker.cluster.Change broker.cluster.ClusterMetadata$Image
      broker.cluster.History$Point broker.cluster.LastChanges$Image broker.cluster.LogLoads
      broker.cluster.PeerMessage broker.cluster.Tenant broker.cluster.TopicSizes broker.access.Rules
      broker.replica.LogNews broker.replica.LogReport broker.replica.LogSummary log.Arbitration
      log.Standing protocol.wire.Reply protocol.wire.Request protocol.wire.Result
      """;

  /** No field of these can change. A collection or an array can, and must be left alone. */
  private static final String PLAIN =
      "java\\.lang\\.(String|Integer|Long|Double|Boolean)"
          + "|java\\.util\\.(Optional\\w*|List|Comparator|regex\\.Pattern|function\\.\\w+)";

  @Test
  void whatPassesBetweenLoopsCannotChange() {
    Stream<JavaClass> types =
        Stream.of(HANDED_OVER.strip().split("\\s+"))
            .map(it -> Project.CLASSES.get("dev.braid." + it));

    assertThat(changeableIn(types.flatMap(SharingTest::fieldsOf)))
        .containsExactlyInAnyOrder(
            // Full before they are shared.
            "Rules.aliases",
            "Rules.byPrincipal",
            "Rules.principalsByHash",
            "Rules.quotas",
            "TopicSizes.bytes");
  }

  @Test
  void noConstantChanges() {
    assertThat(
            fieldsOfTheCore()
                .filter(it -> has(it, STATIC) && !changeableIn(Stream.of(it)).isEmpty())
                .map(SharingTest::nameOf))
        .containsExactlyInAnyOrder(
            // These have no state, though others of their types do.
            "Authorizer.FREE",
            "NameRules.NONE",
            "Outcomes.IGNORED",
            "RaftStorage.MODEL",
            // Only read.
            "Format.ABSENT",
            "NameNotes.NOTHING",
            "RetainedRuns.UNKNOWN",
            // One for each thread.
            "Records.SHA_256");
  }

  @Test
  void onlyTheseFieldsChangeUnderAnotherThread() {
    assertThat(
            fieldsOfTheCore()
                .filter(
                    it ->
                        has(it, VOLATILE)
                            || it.getRawType().getName().matches(".*\\.(atomic\\.|Concurrent).*"))
                .map(SharingTest::nameOf))
        .containsExactlyInAnyOrder(
            // The node's loop writes them, and logs read.
            "BufferLimits.scale",
            "OfWorker.isOpen",
            "OfWorker.isReceiving",
            "OfWorker.isWritable",
            "QueuedPages.removedBytes",
            // Accounts that every loop adds to.
            "AppendRouter.waitingBytes",
            "LeaderLocator.count",
            "Waiting.appendBytes",
            "Waiting.askers",
            "CountingDisk.unsyncedBytes",
            "RewriteBudget.account",
            // Between a loop and a thread that encodes its checkpoint, or serves HTTP.
            "Frozen.unencoded",
            "Sequences.unencoded",
            "NodeFolder.declaredId");
  }

  @Test
  void aChangeableFieldIsCaught() {
    JavaClass context = Project.CLASSES.get("dev.braid.broker.cluster.LogContext");

    assertThat(changeableIn(fieldsOf(context))).contains("Marks.counts", "BufferLimits.scale");
  }

  private static Stream<JavaField> fieldsOfTheCore() {
    return Project.CLASSES.stream()
        .filter(it -> it.getPackageName().matches(CORE))
        .flatMap(it -> it.getFields().stream())
        .filter(it -> !has(it, SYNTHETIC));
  }

  /** Of its instances, whatever their class. */
  private static Stream<JavaField> fieldsOf(JavaClass type) {
    return Stream.concat(Stream.of(type), type.getAllSubclasses().stream())
        .filter(it -> it.getPackageName().matches(CORE))
        .flatMap(it -> it.getAllFields().stream())
        .filter(it -> !has(it, STATIC) && it.getOwner().getPackageName().matches(CORE));
  }

  /** Those of the fields, and of all that they lead to, that are not final or not plain. */
  private static Set<String> changeableIn(Stream<JavaField> fields) {
    Set<String> found = new TreeSet<>();
    Set<JavaClass> seen = new HashSet<>();
    fields.forEach(it -> visit(it, seen, found));
    return found;
  }

  private static void visit(JavaField field, Set<JavaClass> seen, Set<String> found) {
    if (!has(field, FINAL)) {
      found.add(nameOf(field));
    }
    boolean holdsItsArguments = field.getRawType().getName().matches(".*\\.(List|Optional)");
    for (JavaClass involved :
        holdsItsArguments ? field.getAllInvolvedRawTypes() : Set.of(field.getRawType())) {
      JavaClass type = involved.getBaseComponentType();
      if (type.getPackageName().matches(CORE)) {
        if (seen.add(type) && !type.getSimpleName().endsWith("Codec")) {
          fieldsOf(type).forEach(it -> visit(it, seen, found));
        }
      } else if (!type.isPrimitive()
          && !type.getName().matches(PLAIN + "|org\\.slf4j\\.Logger|java\\.lang\\.invoke\\..*")) {
        found.add(nameOf(field));
      }
    }
  }

  private static boolean has(JavaField field, JavaModifier modifier) {
    return field.getModifiers().contains(modifier);
  }

  private static String nameOf(JavaField field) {
    return field.getOwner().getSimpleName() + "." + field.getName();
  }
}
