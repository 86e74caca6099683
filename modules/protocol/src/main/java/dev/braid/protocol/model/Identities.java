package dev.braid.protocol.model;

import dev.braid.protocol.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Optional;
import java.util.regex.Pattern;

/** How nodes, producers and workers authenticate, in a cluster that has credentials. */
public final class Identities {
  private static final String NODE_PREFIX = "braid-node-";
  private static final Pattern NODE_NAME = Pattern.compile(NODE_PREFIX + "[1-9][0-9]{0,9}");

  private static final String DELEGATION_PREFIX = "on-behalf-of:";

  /** Key stretching: an ID has only 63 bits, so each guess at its secret costs this many hashes. */
  private static final int ROUNDS = 256;

  private static final int NEVER_IN_UTF_8 = 0xFF;

  private Identities() {}

  /** The common name in a node's certificate. */
  public static String ofNode(int node) {
    return NODE_PREFIX + node;
  }

  public static boolean isNode(String name) {
    return NODE_NAME.matcher(name).matches();
  }

  /** The value that a node's gateway sends instead of a token, to act as its caller's principal. */
  public static String onBehalfOf(String principal) {
    return DELEGATION_PREFIX + principal;
  }

  /** The principal of {@link #onBehalfOf}, which is honoured only with a node's certificate. */
  public static Optional<String> delegator(Optional<String> certifiedName, String token) {
    return certifiedName
        .filter(name -> token.startsWith(DELEGATION_PREFIX) && isNode(name))
        .map(node -> token.substring(DELEGATION_PREFIX.length()));
  }

  /** The producer's or worker's ID that belongs to whoever knows the secret. */
  public static long idOf(String secret) {
    return idOf(secret.getBytes(StandardCharsets.UTF_8));
  }

  /** The ID of a named producer. Principals do not share names, and no secret yields this ID. */
  public static long ofNamedProducer(String principal, String topic, String name) {
    return idOf(
        new ByteWriter()
            .int8(NEVER_IN_UTF_8)
            .string(principal)
            .string(topic)
            .string(name)
            .finish());
  }

  private static long idOf(byte[] source) {
    MessageDigest sha256 = sha256();
    byte[] hash = source;
    for (int round = 0; round < ROUNDS; round++) {
      hash = sha256.digest(hash);
    }
    return Math.max(1, ByteBuffer.wrap(hash).getLong() >>> 1);
  }

  public static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
