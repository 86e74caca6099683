package dev.braid.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.broker.BrokerSettings;
import dev.braid.broker.Tuning;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ServerSettingsTest {
  @TempDir Path folder;

  @Test
  void flagsWinOverTheEnvironmentWhichWinsOverTheFile() throws IOException {
    Path file = file("id = 1\nzone = file\nmachine = file\nsegment-bytes = 8MiB\ntrust-disk=true");
    BrokerSettings broker =
        ServerSettings.read(
                List.of("--id", "3", "--config=" + file, "--merge-quiet-millis=5_000"),
                Map.of(
                    "BRAID_ID",
                    "2",
                    "BRAID_ZONE",
                    "environment",
                    "HOME",
                    "/",
                    "BRAID_TOKEN",
                    "x",
                    "BRAID_ARCHIVE",
                    "x"))
            .broker();

    assertThat(broker.self().id()).isEqualTo(3);
    assertThat(broker.self().zone()).isEqualTo("environment");
    assertThat(broker.self().machine()).isEqualTo("file");
    assertThat(broker.log().segmentBytes()).isEqualTo(8 << 20);
    assertThat(broker.log().trustDisk()).isTrue();
    assertThat(broker.tuning().mergeQuietMillis()).isEqualTo(5_000);
    assertThat(broker.tuning().logsPerNode()).isEqualTo(Tuning.DEFAULT.logsPerNode());
  }

  @ParameterizedTest
  @CsvSource({"::1:7400", "[::1]:7400"})
  void theConsolesUrlIsValidForIpv6(String listen) {
    assertThat(ServerSettings.read(List.of("--listen=" + listen), Map.of()).consoleUrl())
        .contains("http://[::1]:8400");
  }

  @Test
  void theReserveFollowsLargeSegments() {
    BrokerSettings broker = ServerSettings.read(List.of("--segment-bytes=1GiB"), Map.of()).broker();
    assertThat(broker.tuning().diskReserveBytes()).isEqualTo(2L << 30);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --zoen=a | --zoen is not a setting
          --id=0 | --id: 0 is less than 1
          --id | --id needs a value
          --id=1 --id=2 | --id is given twice
          --segment-bytes=9GiB | --segment-bytes: 9GiB is more than
          --disk-reserve-bytes=127MiB | at least twice segment-bytes
          --trust-disk=yes | neither true nor false
          --seeds=a:1,b | is not of the form host:port
          --listen=0.0.0.0:7400 | advertised
          --format=3 --seeds=a:1 | needs 3 seeds
          --format=2 --seeds=a:1,b:1 | accept that with --unreplicated
          --format=3 --seeds=a:1,b:1,c:1 --unreplicated | leave out --unreplicated
          --config=/no/such/file | cannot read /no/such/file
          """)
  void aBadFlagIsNamed(String flags, String message) {
    assertThatThrownBy(() -> ServerSettings.read(List.of(flags.split(" ")), Map.of()))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(message);
  }

  @Test
  void aVariableThatTheLocaleCouldNotDecodeIsRefused() {
    assertThatThrownBy(() -> ServerSettings.read(List.of(), Map.of("BRAID_ZONE", "Z\ufffdrich")))
        .hasMessageContaining("BRAID_ZONE is not text in this locale");
  }

  @Test
  void anUnknownSettingIsAnErrorInTheEnvironmentAndTheFile() throws IOException {
    assertThatThrownBy(() -> ServerSettings.read(List.of(), Map.of("BRAID_ZOEN", "a")))
        .hasMessageContaining("BRAID_ZOEN is not a setting");
    Path file = file("zoen = a");
    assertThatThrownBy(() -> ServerSettings.read(List.of("--config=" + file), Map.of()))
        .hasMessageContaining("'zoen' in " + file);
  }

  @Test
  void formatCannotBeLeftWhereItWouldFormatAWipedDisk() throws IOException {
    Path file = file("format = 1");
    assertThatThrownBy(() -> ServerSettings.read(List.of("--config=" + file), Map.of()))
        .hasMessageContaining("--format");
    assertThatThrownBy(() -> ServerSettings.read(List.of(), Map.of("BRAID_FORMAT", "1")))
        .hasMessageContaining("--format");
  }

  @Test
  void onlyANewNodeWithoutSeedsFormatsItself() throws IOException {
    assertThat(formatNodes("--data=" + folder)).isEqualTo(1);
    assertThat(formatNodes("--data=" + folder, "--seeds=a:1")).isZero();
    assertThat(formatNodes("--data=" + folder, "--id=3")).isZero();
    assertThat(formatNodes("--data=" + folder, "--id=1")).isZero();
    Files.createDirectory(folder.resolve("log-0"));
    assertThat(formatNodes("--data=" + folder)).isZero();
  }

  @Test
  void twoNodesFoundAClusterOnceOneCopyIsAccepted() {
    assertThat(formatNodes("--unreplicated", "--format=2", "--seeds=a:1,b:1")).isEqualTo(2);
  }

  private static int formatNodes(String... flags) {
    return ServerSettings.read(List.of(flags), Map.of()).broker().formatNodes();
  }

  private Path file(String text) throws IOException {
    return Files.writeString(folder.resolve("node.conf"), text);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BRAID_SERVICE_HOST",
        "BRAID_SERVICE_PORT",
        "BRAID_SERVICE_PORT_HTTP",
        "BRAID_PORT",
        "BRAID_PORT_7400_TCP",
        "BRAID_PORT_7400_TCP_ADDR",
        "BRAID_HTTP_SERVICE_HOST"
      })
  void theVariablesOfAKubernetesServiceAreNoSettings(String variable) {
    assertThatNoException()
        .isThrownBy(() -> ServerSettings.read(List.of(), Map.of(variable, "7400")));
  }

  @Test
  void noSettingIsNamedLikeThoseVariables() {
    assertThat(Setting.ALL).noneMatch(it -> it.name().matches("(.*-)?(port|service)(-.*)?"));
  }
}
