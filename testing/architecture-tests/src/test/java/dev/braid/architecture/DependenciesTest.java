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
          api,       ''
          micrometer, ''
          protocol,  ''
          net,       protocol
          client,    protocol net
          log,       protocol
          broker,    protocol log
          view,      protocol client
          console,   protocol net client view
          gateway,   protocol net client
          server,    protocol net log broker client gateway console
          cli,       protocol client view gateway server
          sim.world, protocol
          sim,       protocol log broker client
          bench,     protocol net log client gateway.grpc server
          microbench, protocol log broker client
          audit,     protocol.model client
          """)
  void aModuleUsesOnlyThoseBeneathIt(String module, String beneath) {
    String[] allowed = packages("api " + module + " " + beneath);
    noClasses()
        .that()
        .resideInAnyPackage(packages(module))
        .should()
        .dependOnClassesThat(resideInAPackage("dev.braid..").and(resideOutsideOfPackages(allowed)))
        .check(Project.CLASSES);
  }

  @Test
  void packagesFormNoCycles() {
    // The API finds its implementation through the SPI, which returns the API's types.
    slices()
        .matching("dev.braid.(**)")
        .should()
        .beFreeOfCycles()
        .ignoreDependency(resideInAPackage("dev.braid.api.spi"), resideInAPackage("dev.braid.api"))
        .check(Project.CLASSES);
  }

  /** A nested class counts as part of the one that it is in. */
  @Test
  void theDeliveryClassesFormNoCycles() {
    SliceAssignment byTopLevelClass =
        new SliceAssignment() {
          @Override
          public SliceIdentifier getIdentifierOf(JavaClass type) {
            return type.getPackageName().equals("dev.braid.broker.group")
                ? SliceIdentifier.of(type.getName().replaceFirst("\\$.*", ""))
                : SliceIdentifier.ignore();
          }

          @Override
          public String getDescription() {
            return "the classes of delivery";
          }
        };
    slices().assignedFrom(byTopLevelClass).should().beFreeOfCycles().check(Project.CLASSES);
  }

  @ParameterizedTest(name = "{0} is used only in {1}")
  @CsvSource({
    "io.microraft.., log sim",
    "io.netty.., net console.http gateway bench.driver.grpc",
    "org.apache.kafka.., gateway.kafka bench"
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
