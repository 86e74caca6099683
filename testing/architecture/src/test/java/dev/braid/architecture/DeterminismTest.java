package dev.braid.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.lang.ArchRule;
import com.tngtech.archunit.lang.syntax.elements.ClassesShould;
import java.io.File;
import java.time.Instant;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The core is handed its clock, randomness, disk and network, so that a seed replays a run. */
class DeterminismTest {
  private static final String[] CORE = {
    "dev.braid.protocol..", "dev.braid.log..", "dev.braid.broker..", "dev.braid.client.core.."
  };

  /** Patterns over the full names of the methods and fields that the core may not touch. */
  enum Ban {
    INPUT_AND_OUTPUT(
        """
        java.(net|nio.file|nio.channels)\\..* | java.io.(File|RandomAccessFile|Console).*
        | io.netty.* | dev.braid.net\\..* | java.lang.(Process|Runtime\\.).*
        | java.lang.System.(in|out|err|exit.*|getenv.*|getProperty.*)
        """),
    THREADS(
        """
        java.lang.Thread\\..* | java.lang.Object.(wait|notify).* | java.util.Timer.*
        | java.util.concurrent.(Executors|ForkJoin|\\w*ThreadPool|locks|CountDownLatch|Semaphore).*
        | java.util.concurrent.Complet\\w+\\.(\\w+Async|\\w+Timeout).* | java\\..*\\.parallel(Stream)?\\(\\)
        """),
    CLOCKS(
        """
        java.lang.System.(nanoTime|currentTimeMillis).* | java.time.\\w+\\.(now|system\\w*)\\(.*
        | java.util.(Date|Calendar)\\..*
        """),
    UNSEEDED_RANDOMNESS(
        """
        java.util.(Splittable)?Random.<init>\\(\\) | java.security.SecureRandom.*
        | java.util.concurrent.ThreadLocalRandom.* | java.lang.Math.random.*
        | java.util.UUID.randomUUID.* | java.util.Collections.shuffle\\(java.util.List\\)
        | java.lang.System.identityHashCode.* | java.util.(Identity|Weak)HashMap.*
        """);

    private final Pattern members;

    Ban(String members) {
      this.members = Pattern.compile(members, Pattern.COMMENTS);
    }

    ArchRule on(ClassesShould classes) {
      return classes.accessTargetWhere(describe("it brings in " + this, this::covers));
    }

    private boolean covers(JavaAccess<?> access) {
      return members.matcher(access.getTarget().getFullName()).matches();
    }
  }

  @ParameterizedTest
  @EnumSource
  void theCoreIsFreeOf(Ban ban) {
    ban.on(noClasses().that().resideInAnyPackage(CORE).should()).check(Project.CLASSES);
  }

  @ParameterizedTest
  @EnumSource
  void aBreachIsCaught(Ban ban) {
    var offender = new ClassFileImporter().importClasses(Offender.class);
    assertThat(ban.on(noClasses().should()).evaluate(offender).getFailureReport().getDetails())
        .hasSize(1);
  }

  /** Breaks each ban once. */
  static final class Offender {
    final File file = new File("");
    final CompletableFuture<?> task = CompletableFuture.runAsync(() -> {});
    final Supplier<Instant> clock = Instant::now;
    final Random random = new Random();
  }
}
