package dev.braid.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.netty.handler.ssl.SslContext;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.List;
import java.util.regex.Pattern;

/** What a PEM file held when it was read. */
public record Pem(Path file, String text) {
  private static final Pattern BLOCK =
      Pattern.compile("(-----BEGIN [^-]+-----)([^-]*)(-----END [^-]+-----)");
  private static final Pattern FILLER = Pattern.compile("[\\s\\h]|\\\\[rn]");

  /** All of its methods throw {@link IllegalArgumentException}, which names the file. */
  public static Pem read(Path file) {
    return new Pem(file, TextFile.read(file));
  }

  /** At least one. */
  public List<X509Certificate> certificates() {
    if (BLOCK.matcher(text).results().count() != text.split("BEGIN ", -1).length - 1) {
      throw new IllegalArgumentException(
          file + " has a BEGIN line with no END, or with other than five hyphens at each side");
    }
    try {
      return List.of(Parser.certificates(stream()));
    } catch (GeneralSecurityException | RuntimeException e) {
      throw new IllegalArgumentException(
          file + " holds no certificate in PEM: " + e.getMessage(), e);
    }
  }

  public PrivateKey key() {
    try {
      // Netty parses by Bouncy Castle where it finds that, whose keys the JDK does not sign with.
      PrivateKey key = Parser.key(stream());
      return KeyFactory.getInstance(key.getAlgorithm().replace("ECDSA", "EC"))
          .generatePrivate(new PKCS8EncodedKeySpec(key.getEncoded()));
    } catch (GeneralSecurityException | IOException | RuntimeException e) {
      throw new IllegalArgumentException(
          file
              + " holds no unencrypted key in PKCS #8. 'openssl pkcs8 -topk8 -nocrypt' converts"
              + " one",
          e);
    }
  }

  /**
   * Pasting indents a block, or turns its line ends into spaces or escapes. Netty takes neither.
   */
  private InputStream stream() {
    String blocks =
        BLOCK
            .matcher(text)
            .results()
            .map(
                it ->
                    it.group(1)
                        + "\n"
                        + FILLER.matcher(it.group(2)).replaceAll("")
                        + "\n"
                        + it.group(3))
            .collect(joining("\n"));
    return new ByteArrayInputStream(blocks.getBytes(UTF_8));
  }

  /** A key must never reach a log. */
  @Override
  public String toString() {
    return file.toString();
  }

  /** Netty offers its parser only to subclasses. */
  private abstract static class Parser extends SslContext {
    static X509Certificate[] certificates(InputStream in) throws GeneralSecurityException {
      return toX509Certificates(in);
    }

    static PrivateKey key(InputStream in) throws GeneralSecurityException, IOException {
      return toPrivateKey(in, null);
    }
  }
}
