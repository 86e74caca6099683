package dev.braid.api;

/** Why the cluster did not carry out a request. New codes may be added at the end. */
public enum ErrorCode {
  /** The request could not be decoded. */
  MALFORMED,
  /** The client and the node have no protocol version in common. */
  UNSUPPORTED_VERSION,
  /** An argument is out of range, or the request makes no sense in the cluster's state. */
  INVALID,
  /** No topic has that name. */
  UNKNOWN_TOPIC,
  /** The topic has no group of that name. */
  UNKNOWN_GROUP,
  /** The name is taken. */
  ALREADY_EXISTS,
  /** The request may succeed if it is retried. */
  UNAVAILABLE,
  /** The caller is not authenticated, or lacks the right. */
  DENIED,
  /** The command's ticket is too old, or was issued by another cluster or process. */
  EXPIRED,
  /** Retention has deleted messages that the group had not read. Seek the group to go on. */
  OVERTAKEN,
  /** The principal would own more topics, lanes or groups than its quota allows. */
  QUOTA_EXCEEDED
}
