package dev.braid.protocol.wire;

/**
 * The ID of one {@link Operation.Command}, issued by whoever will execute it. Every attempt at the
 * command carries the same ticket, so it is executed at most once.
 *
 * @param issuer the cluster's ID, or for a command to one node, the ID of that process
 * @param term with {@code number}, orders an issuer's tickets
 * @param nonce random, so that no client can guess another's ticket
 */
public record Ticket(long issuer, int term, long number, long nonce) {}
