package dev.braid.server.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.access.Action;
import dev.braid.broker.access.Rules;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.NodeInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RulesFileTest {
  @Test
  void rulesAreReadAsEditorsSaveThem(@TempDir Path folder) throws IOException {
    Authority authority = Authority.in(folder);
    Path file = authority.rules();
    String hash = Rules.hash("open sesame").toUpperCase(Locale.ROOT);
    Files.writeString(file, "\ufeffallow\u00a0shop produce \"pay*\"\r\ntoken 'shop' " + hash);
    Files.writeString(file, " # Z\u00fcrich", ISO_8859_1, APPEND);
    authority.addRule("allow ops observe *");
    Optional<Path> own = Optional.of(authority.node(1, List.of("localhost")));
    var self = new NodeInfo(1, new Address("localhost", 7400), "a", "m");

    try (var security =
        new Security(new SecuritySettings(own, Optional.of(file), false, Optional.empty()), self)) {
      Rules rules = security.rules().orElseThrow();
      assertThat(rules.allows("shop", Action.PRODUCE, "payments")).isTrue();
      assertThat(rules.allows("ops", Action.OBSERVE, "payments")).isTrue();
      assertThat(rules.principal(Optional.empty(), "open sesame")).contains("shop");
    }
  }
}
