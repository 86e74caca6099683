package dev.braid.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.assertj.core.data.Offset;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;

class PreloadTest {
  @Test
  void loadsOnePackageOfAJar() {
    assertThat(Preload.packagesOf(Offset.class))
        .contains(Percentage.class)
        .allMatch(type -> type.getPackageName().equals(Offset.class.getPackageName()));
  }

  @Test
  void leavesAloneWhatIsNotInAJar() {
    assertThat(Preload.packagesOf(PreloadTest.class, String.class)).isEmpty();
  }
}
