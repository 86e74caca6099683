package dev.braid.bridge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a bridge refuses before it copies anything. */
class DestinationChecksTest {
  private static final String PLUG_IN = "interceptor.classes=com.example.Tracer";

  @TempDir Path folder;

  @Test
  void aTopicWithNoIdIsRefused() {
    assertThatThrownBy(() -> new KafkaTopic("pay", Uuid.ZERO_UUID.toString(), 1, false))
        .hasMessageContaining("has no ID");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SECURITY.PROTOCOL", "security.protocl", "secruity.protocol"})
  void aMistypedSettingIsRefused(String name) {
    assertThatThrownBy(() -> settings(name + "=SSL")).hasMessageContaining("no setting " + name);
    assertThatThrownBy(() -> settings(name + "=SSL", PLUG_IN))
        .hasMessageContaining("no setting " + name);
  }

  @Test
  void aPlugInMayHaveSettingsOfItsOwn() throws IOException {
    assertThat(settings("tracer.url=here", PLUG_IN).values()).containsEntry("tracer.url", "here");
  }

  private KafkaSettings settings(String... lines) throws IOException {
    Path file = Files.write(folder.resolve("kafka.properties"), List.of(lines));
    return KafkaSettings.of("localhost:1", Optional.of(file));
  }
}
