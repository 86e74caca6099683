package dev.braid.architecture;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Dependencies point one way. */
class DependenciesTest {
  @ParameterizedTest(name = "{0} uses only [{1}]")
  @CsvSource(
      textBlock =
          """
          protocol,  ''
          net,       protocol
          client,    protocol net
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
