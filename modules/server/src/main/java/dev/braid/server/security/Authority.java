package dev.braid.server.security;

import static dev.braid.net.TextFile.read;
import static java.nio.file.StandardOpenOption.APPEND;

import dev.braid.broker.access.Rules;
import dev.braid.net.Credentials;
import dev.braid.net.Pem;
import dev.braid.net.Tls;
import dev.braid.protocol.model.Identities;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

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
  private static final String TOKEN = "token";
  private static final int TOKEN_BYTES = 32;
  private static final String FIRST_RULES =
      """
      # Whatever is not allowed here is denied. Nodes reread this file every second.
      #   allow checkout produce payments*
      #   allow ledger consume payments* group ledger
      #   allow prometheus observe *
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
      for (Path file : List.of(authority.rules(), authority.folder.resolve(AUTHORITY_KEY))) {
        if (Files.exists(file)) {
          throw new IllegalArgumentException(
              "a new authority would replace "
                  + file
                  + ", and there is no "
                  + Tls.AUTHORITY
                  + " beside it");
        }
      }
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
    return certify(
        homeOf(id), Identities.ofNode(id), hosts.stream().map(Tls::certifiable).toList());
  }

  /** The folder of a client that is known by its certificate. */
  public Path client(String name) {
    return certify(checked(name), name, List.of());
  }

  /** The folder of a client that is known by its token. The rules get only the token's hash. */
  public Path token(String name) {
    return issue(
        checked(name),
        TOKEN,
        home -> {
          byte[] random = new byte[TOKEN_BYTES];
          new SecureRandom().nextBytes(random);
          String token = "braid_" + HexFormat.of().formatHex(random);
          write(home.resolve(TOKEN), token + "\n");
          addRule("token " + name + " " + Rules.hash(token));
        });
  }

  /**
   * Throws unless every one of these can be issued, and none has been. Asking again would keep the
   * old secret, which must not pass for a renewal.
   */
  public void checkNew(Collection<Integer> nodes, List<String> clients) {
    Set<String> homes = new HashSet<>();
    Stream.concat(nodes.stream().map(Authority::homeOf), clients.stream().map(Authority::checked))
        .forEach(
            home -> {
              if (!homes.add(home)) {
                throw new IllegalArgumentException(home + " is named twice");
              } else if (exists(folder.resolve(home))) {
                throw new IllegalArgumentException(
                    folder.resolve(home)
                        + " holds credentials already. To renew them, first remove that folder, and"
                        + " any 'token "
                        + home
                        + "' line of the rules");
              }
            });
  }

  /** Throws unless every line is a rule. */
  public static void checkRules(List<String> lines) {
    Rules.parse(lines);
  }

  public void addRule(String line) {
    checkRules(List.of(line));
    String text = read(rules());
    try {
      if (text.lines().noneMatch(line::equals)) {
        Files.writeString(rules(), (text.endsWith("\n") ? "" : "\n") + line + "\n", APPEND);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Gives every certificate here a new key and a new life, in place. Returns their folders. */
  public List<Path> renew() {
    Certificates.Signer signer = signer();
    try (Stream<Path> homes = Files.list(folder)) {
      List<Path> certified =
          homes.filter(it -> Files.exists(it.resolve(Tls.CERTIFICATE))).sorted().toList();
      for (Path home : certified) {
        X509Certificate old = Pem.read(home.resolve(Tls.CERTIFICATE)).certificates().getFirst();
        certify(home, Tls.nameIn(old).orElseThrow(), Certificates.hostsIn(old), signer);
      }
      return certified;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path certify(String home, String name, List<String> hosts) {
    return issue(home, Tls.KEY, path -> certify(path, name, hosts, signer()));
  }

  private static void certify(
      Path home, String name, List<String> hosts, Certificates.Signer signer) {
    KeyPair keys = Certificates.newKeys();
    String certificate = Certificates.of(name, hosts, keys, signer);
    write(home.resolve(Tls.KEY), Certificates.pem(keys.getPrivate()));
    write(home.resolve(Tls.CERTIFICATE), certificate);
  }

  /** While one authority replaces another, the file holds both. */
  private Certificates.Signer signer() {
    Pem trusted = Pem.read(folder.resolve(Tls.AUTHORITY));
    PrivateKey key = Pem.read(folder.resolve(AUTHORITY_KEY)).key();
    return trusted.certificates().stream()
        .filter(it -> Tls.isInDate(it) && Credentials.isKeyOf(it, key))
        .map(it -> new Certificates.Signer(it, key))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    trusted + " has expired, or is not the certificate of " + AUTHORITY_KEY));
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

  private static String homeOf(int node) {
    return "node-" + node;
  }

  private static String checked(String name) {
    if (!name.matches(Rules.PRINCIPAL) || Identities.isNode(name) || name.matches("node-\\d+")) {
      throw new IllegalArgumentException("'" + name + "' cannot be a client's name");
    }
    return name;
  }

  /** Only the owner can read it, from its first byte, and nobody sees a part of it. */
  private static void write(Path file, String text) {
    try {
      Files.createDirectories(file.getParent());
      var secret =
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
      Path draft = Files.createTempFile(file.getParent(), ".", ".new", secret);
      Files.move(Files.writeString(draft, text), file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
