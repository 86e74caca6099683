package dev.braid.protocol.wire;

/** Why a request was not carried out. */
public record Problem(Code code, String message) {
  public enum Code {
    MALFORMED,
    UNSUPPORTED_VERSION,
    INVALID,
    UNKNOWN_TOPIC,
    UNKNOWN_GROUP,
    ALREADY_EXISTS,
    /** Worth trying again. */
    UNAVAILABLE,
    DENIED,
    /**
     * The command's ticket is too old, or was issued by another cluster or process. Of a named
     * producer's append: its number has been passed, and nothing shows that it is stored.
     */
    EXPIRED,
    /** Retention has dropped messages that the group had not read. It must be sought. */
    OVERTAKEN
  }
}
