package dev.braid.knownbugs;

import java.lang.annotation.ElementType;
import java.lang.annotation.Repeatable;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows an open bug. The test runs, and must fail as the mark says. Any other
 * failure fails the build. So does a pass, so that the mark is removed with the fix.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Repeatable(KnownBug.Several.class)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
  /** In place of a name, for a parameterized test whose cases are the names of open bugs. */
  String OF_EACH_CASE = "of each case";

  /** The bug's name, which is that of its page in {@code journal/bugs}. */
  String value();

  /**
   * A regular expression that is found in the bug's own failure: in its class and message, with
   * each run of white space as one space.
   */
  String failure();

  /**
   * The cases of a parameterized test that fail, each given by its first arguments, as in {@code
   * "64, true"}. The others are controls, and must pass. With none given, every case fails.
   */
  String[] cases() default {};

  /** Whether a pass is accepted too: for a race, or a result that depends on the machine. */
  boolean sometimes() default false;

  /** The marks of a test whose cases show different bugs. */
  @Target(ElementType.METHOD)
  @Retention(RetentionPolicy.RUNTIME)
  @ExtendWith(ExpectedFailure.class)
  @interface Several {
    KnownBug[] value();
  }
}
