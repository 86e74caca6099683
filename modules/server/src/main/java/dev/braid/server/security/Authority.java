package dev.braid.server.security;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.stream.Collectors.joining;

import dev.braid.broker.access.Rules;
import dev.braid.net.Tls;
import dev.braid.protocol.model.Identities;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPair;
import java.security.SecureRandom;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * A certificate authority for development, and all that it has issued, in one folder. Asking for
 * what is there already changes nothing.
 *
 * <pre>
 * ca.crt  ca.key  access.rules
 * node-1/ ... admin/ ...    ca.crt, and either tls.crt and tls.key, or token
 * </pre>
 */
public final class Authority {
  /** A client that may do everything. */
  public static final String ADMIN = "admin";

  private static final String AUTHORITY_KEY = "ca.key";

  private static final int TOKEN_BYTES = 32;
  private static final String FIRST_RULES =
      """
      # Whatever is not allowed here is denied. Nodes reread this file every second.
      #   allow checkout produce payments*
      #   allow ledger consume payments* group ledger
      #   allow prometheus observe *
      #   quota checkout produce-rate 200MiB
      allow admin administer *
      allow admin produce *
      allow admin consume * group *
      """;

  private final Path folder;

  private Authority(Path folder) {
    this.folder = folder.toAbsolutePath().normalize();
  }

  public static boolean exists(Path folder) {
    return Files.exists(folder.resolve(Tls.AUTHORITY));
  }

  /** The authority in the folder, made now if there is none. */
  public static Authority in(Path folder) {
    Authority authority = new Authority(folder);
    if (!exists(folder)) {
      KeyPair keys = Certificates.newKeys();
      write(authority.folder.resolve(AUTHORITY_KEY), Certificates.pem(keys.getPrivate()));
      write(authority.rules(), FIRST_RULES);
      write(authority.folder.resolve(Tls.AUTHORITY), Certificates.ofAuthority(keys));
      authority.client(ADMIN);
    }
    return authority;
  }

  public Path rules() {
    return folder.resolve("access.rules");
  }

  /** The folder of a node that is dialled at these host names or addresses. */
  public Path node(int id, List<String> hosts) {
    return certify("node-" + id, Identities.ofNode(id), hosts);
  }

  /** The folder of a client that is known by its certificate. */
  public Path client(String name) {
    return certify(checked(name), name, List.of());
  }

  /** The folder of a client that is known by its token. The rules get only the token's hash. */
  public Path token(String name) {
    return issue(checked(name), Tls.TOKEN, home -> writeToken(home, name));
  }

  /** Whether there are credentials of that name, such as {@code checkout} or {@code node-1}. */
  public boolean hasIssued(String name) {
    return name.matches(Rules.PRINCIPAL) && exists(folder.resolve(name));
  }

  /** Replaces a token or a certificate. The old one stays valid: see {@link #retireOldTokens}. */
  public Path rotate(String name) {
    Path home = folder.resolve(name);
    if (Files.exists(home.resolve(Tls.TOKEN))) {
      writeToken(home, name);
    } else {
      X509Certificate old = Tls.read(home).certificate();
      writeCertificate(home, Tls.nameIn(old).orElseThrow(), hostsIn(old));
    }
    return home;
  }

  /** Whether that name's credential is a token. */
  public boolean hasToken(String name) {
    return hasIssued(name) && Files.exists(folder.resolve(name).resolve(Tls.TOKEN));
  }

  /** Removes every token of that name from the rules, but for the latest. */
  public void retireOldTokens(String name) {
    String latest = Rules.hash(read(folder.resolve(name).resolve(Tls.TOKEN)).strip());
    Predicate<String> isOld =
        line ->
            line.strip().matches("token\\s+" + Pattern.quote(name) + "\\s.*")
                && !line.contains(latest);
    write(rules(), read(rules()).lines().filter(isOld.negate()).collect(joining("\n", "", "\n")));
  }

  /** The rule is added first, so that nodes know a token before its client reads it. */
  private void writeToken(Path home, String name) {
    byte[] random = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(random);
    String token = "braid_" + HexFormat.of().formatHex(random);
    addRule("token " + name + " " + Rules.hash(token));
    write(home.resolve(Tls.TOKEN), token + "\n");
  }

  private static List<String> hostsIn(X509Certificate certificate) {
    try {
      var names = certificate.getSubjectAlternativeNames();
      return names == null ? List.of() : names.stream().map(it -> (String) it.get(1)).toList();
    } catch (CertificateParsingException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  /** Throws {@link IllegalArgumentException} if the line is not a rule. */
  public static void checkRule(String line) {
    Rules.parse(List.of(line));
  }

  public void addRule(String line) {
    checkRule(line);
    String text = read(rules());
    try {
      if (text.lines().noneMatch(line::equals)) {
        Files.writeString(rules(), (text.endsWith("\n") ? "" : "\n") + line + "\n", APPEND);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path certify(String home, String name, List<String> hosts) {
    return issue(home, Tls.KEY, path -> writeCertificate(path, name, hosts));
  }

  private void writeCertificate(Path home, String name, List<String> hosts) {
    KeyPair keys = Certificates.newKeys();
    String signer = read(folder.resolve(AUTHORITY_KEY));
    write(home.resolve(Tls.KEY), Certificates.pem(keys.getPrivate()));
    write(home.resolve(Tls.CERTIFICATE), Certificates.of(name, hosts, keys, signer));
  }

  private Path issue(String name, String secret, Consumer<Path> fill) {
    Path home = folder.resolve(name);
    if (!exists(home)) {
      fill.accept(home);
      write(home.resolve(Tls.AUTHORITY), read(folder.resolve(Tls.AUTHORITY)));
    } else if (!Files.exists(home.resolve(secret))) {
      throw new IllegalArgumentException(home + " holds credentials of another kind");
    }
    return home;
  }

  /** Returns the name, or throws {@link IllegalArgumentException} if no client may have it. */
  public static String checked(String name) {
    if (!name.matches(Rules.PRINCIPAL) || Identities.isNode(name) || name.matches("node-\\d+")) {
      throw new IllegalArgumentException("'" + name + "' cannot be a client's name");
    }
    return name;
  }

  /** Replaces the file in one step. Only its owner can read it, from its first byte. */
  private static void write(Path file, String text) {
    try {
      Files.createDirectories(file.getParent());
      var ownerOnly =
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
      Path draft = Files.createTempFile(file.getParent(), ".", ".new", ownerOnly);
      Files.move(Files.writeString(draft, text), file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
