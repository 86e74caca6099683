package dev.braid.server.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.braid.broker.access.Action;
import dev.braid.broker.access.Rules;
import dev.braid.fuzz.Corpus;
import dev.braid.fuzz.Decoders;
import dev.braid.net.Tls;
import dev.braid.protocol.model.Identities;
import java.io.ByteArrayInputStream;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.ArgumentsSource;

class SecurityFuzzTest {
  /** A file is refused without being quoted, or else grants only what it spells out. */
  @ArgumentsSource(Corpus.class)
  @FuzzTest(maxDuration = Decoders.DURATION)
  void rules(byte[] bytes) {
    List<String> lines = new String(bytes, UTF_8).lines().toList();
    Rules rules;
    try {
      rules = Rules.parse(lines);
    } catch (IllegalArgumentException refused) {
      assertThat(refused)
          .hasMessageMatching("line \\d+ (is not one of .*|names a node, .*|repeats a token)");
      return;
    }
    List<List<String>> words =
        lines.stream()
            .map(line -> line.split("#", -1)[0].replaceAll("\\h", " ").strip().split("\\s+"))
            .map(
                line ->
                    Stream.of(line).map(word -> word.replaceAll("^([\"'])(.+)\\1$", "$2")).toList())
            .toList();
    for (Action action : List.of(Action.PRODUCE, Action.CONSUME, Action.ADMINISTER)) {
      List<String> start = List.of("allow", "bob", action.name().toLowerCase(Locale.ROOT));
      boolean isSpelt =
          words.stream()
              .filter(line -> line.size() > 3 && line.subList(0, 3).equals(start))
              .anyMatch(line -> List.of("pay", "pay*", "pa*", "p*", "*").contains(line.get(3)));
      assertThat(rules.allows("bob", action, "pay")).isEqualTo(isSpelt);
    }
    assertThat(rules.allows(Identities.ofNode(1), Action.ADMINISTER, "pay")).isFalse();
    assertThat(rules.principal(Optional.empty(), "a").filter(Identities::isNode)).isEmpty();
  }

  /** Any header is read without a failure, and any password comes through a browser intact. */
  @ArgumentsSource(Corpus.class)
  @FuzzTest(maxDuration = Decoders.DURATION)
  void token(byte[] bytes) {
    assertThat(Security.tokenIn(new String(bytes, ISO_8859_1)))
        .hasSizeLessThanOrEqualTo(bytes.length);
    String password = new String(bytes, UTF_8);
    String basic = Base64.getEncoder().encodeToString(("me:" + password).getBytes(UTF_8));
    assertThat(Security.tokenIn("Basic " + basic)).isEqualTo(password);
  }

  /** A certificate's name is one that it holds, whole: no comma or escape makes another. */
  @ArgumentsSource(Corpus.class)
  @FuzzTest(maxDuration = Decoders.DURATION)
  void certificate(byte[] bytes) {
    X509Certificate certificate;
    try {
      certificate =
          (X509Certificate)
              CertificateFactory.getInstance("X.509")
                  .generateCertificate(new ByteArrayInputStream(bytes));
    } catch (CertificateException | RuntimeException refusedByTheJdk) {
      return;
    }
    String subject = new String(certificate.getSubjectX500Principal().getEncoded(), ISO_8859_1);
    Tls.nameIn(certificate)
        .filter(name -> name.matches(Rules.PRINCIPAL))
        .ifPresent(name -> assertThat(subject).contains((char) name.length() + name));
  }
}
