package dev.braid.bridge;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KafkaSettingsTest {
  @Test
  void bytesThatAreNotUtf8AreRefusedOutsideComments(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("kafka"), "# Z\u00fcrich\n", ISO_8859_1);
    assertThatCode(() -> KafkaSettings.of("kafka:9092", Optional.of(file)))
        .doesNotThrowAnyException();
    Files.writeString(file, "ssl.key.password=Z\u00fcrich\n", ISO_8859_1);
    assertThatThrownBy(() -> KafkaSettings.of("kafka:9092", Optional.of(file)))
        .hasMessageContaining("ssl.key.password is not UTF-8")
        .hasMessageNotContaining("rich");
  }
}
