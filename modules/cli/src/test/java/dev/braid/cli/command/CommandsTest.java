package dev.braid.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.server.Setting;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class CommandsTest {
  private static final Set<String> WITHOUT_ANSWERS =
      Set.of("server", "completion", "demo", "bench", "sim", "audit", "java", "example");

  @Test
  void everyCommandHasHelpAndJson() {
    assertThat(leaves(Commands.all()))
        .hasSizeGreaterThan(20)
        .allSatisfy(
            command -> {
              String usage = command.getUsageMessage();
              assertThat(usage).contains("--help");
              if (!WITHOUT_ANSWERS.contains(command.getCommandName())) {
                assertThat(usage).contains("--json");
              }
            });
  }

  @Test
  void theManualExplainsEverySetting() throws IOException {
    String guide = Files.readString(Path.of("../../docs/settings.md"));
    assertThat(Setting.ALL).allSatisfy(it -> assertThat(guide).contains("| `" + it.name() + "` |"));
  }

  @Test
  void whatConsumeWritesProduceReads() throws IOException {
    byte[] binary = {0, -1, 10, -61};
    Message message = new Message("k", "é", Map.of("h", binary), "line\nbreak".getBytes(UTF_8));
    byte[] line = JsonMessages.write(new Delivery(new MessageId(1, 2), message, 3, 4, 5, 1, 5));
    assertThat(line).doesNotContain('\n');
    assertThat(JsonMessages.read(line, "", "")).usingRecursiveComparison().isEqualTo(message);
  }

  @Test
  void anAmountInAJsonValueKeepsEveryDigit() throws IOException {
    String value = "{\"amount\":12345678901234567890.10}";
    Message message = JsonMessages.read(("{\"value\":" + value + "}").getBytes(UTF_8), "k", "");
    assertThat(message.value()).asString(UTF_8).isEqualTo(value);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{\"btc\":0.00000010}", "[1e3, {\"value\": \"é\"}]", "-0.0", "[]", "null"})
  void aJsonValueIsSentAsItIsWritten(String value) throws IOException {
    String line = "\ufeff{\"headers\": {\"a/b\": %s}, \"value\": %s }".formatted(value, value);
    Message message =
        JsonMessages.read(
            new InputLines(new ByteArrayInputStream(line.getBytes(UTF_8))).next(), "k", "");
    assertThat(message.value()).asString(UTF_8).isEqualTo(value);
    assertThat(message.headers().get("a/b")).asString(UTF_8).isEqualTo(value);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "{",
        "[]",
        "{}",
        "{'value':1} 2",
        "{'value':1,'subkey':'a'}",
        "{'value':1,'key':null}",
        "{'value':1,'value':2}",
        "{'value':1,'key':'\\ud83d'}",
        "{'value':1,'headers':{'\\ud83d':1}}",
        "{'value':'cut \\ud83d'}",
        "{'value':1,'headers':[]}"
      })
  void aLineThatCouldBeMisreadIsRefused(String line) {
    assertThatThrownBy(() -> JsonMessages.read(line.replace('\'', '"').getBytes(UTF_8), "", ""))
        .isInstanceOf(IllegalArgumentException.class);
  }

  private static Stream<CommandLine> leaves(CommandLine command) {
    return command.getSubcommands().isEmpty()
        ? Stream.of(command)
        : command.getSubcommands().values().stream().flatMap(CommandsTest::leaves);
  }
}
