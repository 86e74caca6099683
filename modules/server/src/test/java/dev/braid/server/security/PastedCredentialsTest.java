package dev.braid.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.net.Pem;
import dev.braid.net.Tls;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Credentials as people come by them either work, or are refused with the cause. */
class PastedCredentialsTest {
  private static final Path FILE = Path.of("ca.crt");

  private final KeyPair keys = Certificates.newKeys();
  private final String first = Certificates.ofAuthority(keys);
  private final String second = Certificates.ofAuthority(Certificates.newKeys());

  static Stream<Named<UnaryOperator<String>>> pastings() {
    return Stream.of(
        Named.of("from YAML", it -> "ca.crt: |\n" + it.indent(4)),
        Named.of("from JSON", it -> "\"" + it.replace("\n", "\\r\\n") + "\""),
        Named.of("into a form", it -> it.replace('\n', ' ')),
        Named.of("from a web page", it -> it.replace("\n", "\u00a0\n")),
        Named.of("from a terminal", it -> it.replace("\n", "   \r\n")),
        Named.of("with no last line end", String::strip),
        Named.of("under openssl's notes", it -> "Bag Attributes\nsubject=CN = a-b\n" + it));
  }

  @ParameterizedTest
  @MethodSource("pastings")
  void everyBlockIsRead(UnaryOperator<String> paste) {
    assertThat(new Pem(FILE, paste.apply(first) + paste.apply(second)).certificates())
        .hasSize(2)
        .isEqualTo(new Pem(FILE, first + second).certificates());
    String key = Certificates.pem(keys.getPrivate());
    assertThat(new Pem(FILE, paste.apply(key)).key()).isEqualTo(new Pem(FILE, key).key());
  }

  @Test
  void aCertificateThatWasCutShortIsNotPassedOver() {
    for (String cut : List.of(second.substring(0, 200), second.substring(1))) {
      assertThatThrownBy(new Pem(FILE, first + cut)::certificates)
          .hasMessageStartingWith("ca.crt has a BEGIN line with no END");
    }
  }

  @Test
  void aCurveThatNoNodeTakesIsNamed(@TempDir Path folder) throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp521r1"));
    KeyPair large = generator.generateKeyPair();
    var signer =
        new Certificates.Signer(new Pem(FILE, first).certificates().getFirst(), keys.getPrivate());
    Files.writeString(folder.resolve(Tls.AUTHORITY), first);
    Files.writeString(folder.resolve("tls.crt"), Certificates.of("shop", List.of(), large, signer));
    Files.writeString(folder.resolve("tls.key"), Certificates.pem(large.getPrivate()));
    assertThatThrownBy(() -> Tls.read(folder))
        .hasMessageContaining("P-521")
        .hasMessageContaining("P-256");
  }
}
