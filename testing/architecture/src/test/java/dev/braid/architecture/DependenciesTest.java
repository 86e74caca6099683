package dev.braid.architecture;

import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.core.domain.properties.HasName.AndFullName.Predicates.fullNameMatching;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.properties.HasName;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Dependencies point one way. */
class DependenciesTest {
  private static final String BROKER = "dev\\.braid\\.broker\\.";
  private static final String DUTIES = "intake|group|seal|retention|lead|load";
  private static final String CHECKS = "HistoryCheck|MembersCheck|LastMessages|RepeatAudit";

  /** The classes of {@code broker.replica} that the node holds, or that pass between the two. */
  private static final String HANDLES =
      "(Log(Loops|Handle|Host|Summary|News|Report)|LoopLink|StandIns)\\b";

  private static final DescribedPredicate<HasName> ON_A_LOGS_LOOP =
      nameMatching(
          BROKER
              + "(("
              + DUTIES
              + "|lane|storage)\\.|recovery\\.("
              + CHECKS
              + ")|replica\\.(?!"
              + HANDLES
              + ")).*");

  @ParameterizedTest(name = "{0} uses only [{1}]")
  @CsvSource(
      textBlock =
          """
          protocol,  ''
          net,       protocol
          client,    protocol net
          junit,     ''
          log,       protocol
          broker,    protocol log
          history,   protocol client
          archive,   protocol client history
          view,      protocol client history
          console,   protocol net client history view
          gateway,   protocol net client
          bridge,    protocol net client
          server,    protocol net log broker client console gateway sim.world
          migration, protocol log broker
          cli,       protocol client history archive view gateway bridge server migration
          sim.world, protocol
          sim,       protocol log broker client
          bench,     protocol log client server
          audit,     protocol.model client
          """)
  void aModuleUsesOnlyThoseBeneathIt(String module, String beneath) {
    String[] allowed = packages(module + " " + beneath);
    noClasses()
        .that()
        .resideInAnyPackage(packages(module))
        .should()
        .dependOnClassesThat(resideInAPackage("dev.braid..").and(resideOutsideOfPackages(allowed)))
        .check(Project.CLASSES);
  }

  @Test
  void packagesFormNoCycles() {
    slices().matching("dev.braid.(**)").should().beFreeOfCycles().check(Project.CLASSES);
  }

  @Test
  void theClassesOfDeliveryFormNoCycles() {
    slices().assignedFrom(new DeliveryClasses()).should().beFreeOfCycles().check(Project.CLASSES);
  }

  /** A sealed class, its subclasses and the interface of their owner count as one. */
  private static final class DeliveryClasses implements SliceAssignment {
    private static final String PREFIX = "dev.braid.broker.group.";

    @Override
    public SliceIdentifier getIdentifierOf(JavaClass type) {
      if (!type.getName().startsWith(PREFIX)) {
        return SliceIdentifier.ignore();
      }
      String outermost = type.getName().substring(PREFIX.length()).replaceFirst("\\$.*", "");
      return SliceIdentifier.of(
          outermost.replaceFirst("ReplaySender|HeldSender|SliceOwner", "SliceSender"));
    }

    @Override
    public String getDescription() {
      return "the classes of delivery";
    }
  }

  @Test
  void aLogReachesItsNodeOnlyByMessages() {
    String ofTheNode =
        BROKER
            + "(node|controller|relay|health)\\..*|"
            + BROKER
            + "cluster\\.(NodeContext|Peers|Fence|ClusterClock|ControllerContact|LinearizableReads)|"
            + BROKER
            + "(recovery\\.(NodeState|CatalogGate|ReplicaFolders)|replica\\.(LogLoops|LoopLink|StandIns))|"
            + "dev\\.braid\\.protocol\\.port\\.(Network|Connection)";
    noClasses()
        .that(ON_A_LOGS_LOOP)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(ofTheNode)
        .check(Project.CLASSES);
  }

  @Test
  void aLogOnlyReadsWhatItsNodeKnows() {
    String changes =
        ".*\\.(ClusterMetadata\\.(apply|restore|takeRestoredIdFrom|copies)|NodeFacts\\.(set\\w+|copies)"
            + "|PeerMessage\\$Update\\.replace|BufferLimits\\.setScale)\\(.*";
    noClasses()
        .that(ON_A_LOGS_LOOP)
        .should()
        .accessTargetWhere(target(fullNameMatching(changes)))
        .check(Project.CLASSES);
  }

  @Test
  void aNodeReachesALogOnlyThroughItsHandles() {
    String ofALog =
        BROKER
            + "(("
            + DUTIES
            + "|storage)\\..*|lane\\.Lanes?|cluster\\.LogContext|recovery\\.("
            + CHECKS
            + "))";
    noClasses()
        .that()
        .resideInAnyPackage(packages("broker.node broker.relay broker.health broker.access"))
        .should()
        .dependOnClassesThat()
        .haveNameMatching(ofALog)
        .orShould()
        .accessTargetWhere(target(fullNameMatching("dev\\.braid\\.log\\.replica\\.Replica\\..*")))
        .check(Project.CLASSES);
    classes()
        .that(ON_A_LOGS_LOOP)
        .and()
        .resideInAPackage("dev.braid.broker.replica")
        .should()
        .notBePublic()
        .check(Project.CLASSES);
  }

  @Test
  void onlyTheSimulatorReadsALoopDirectly() {
    noClasses()
        .that()
        .resideOutsideOfPackages(packages("sim"))
        .and()
        .doNotHaveSimpleName("SaleRehearsal") // Its nodes are in a simulated world.
        .should()
        .accessTargetWhere(target(fullNameMatching(BROKER + "node\\.Broker\\.report\\(\\)")))
        .check(Project.CLASSES);
  }

  @ParameterizedTest(name = "{0} is used only in {1}")
  @CsvSource({
    "io.microraft.., log sim",
    "software.amazon.., archive.store",
    "io.netty.., net console.http gateway"
  })
  void aLibraryStaysBehindItsAdapter(String library, String modules) {
    noClasses()
        .that()
        .resideOutsideOfPackages(packages(modules))
        .should()
        .dependOnClassesThat()
        .resideInAPackage(library)
        .check(Project.CLASSES);
  }

  private static String[] packages(String modules) {
    return Stream.of(modules.split(" "))
        .map(name -> "dev.braid." + name + "..")
        .toArray(String[]::new);
  }
}
