package dev.braid.protocol.model;

/**
 * A message as it was stored: at an offset of a lane, at a time on the clock of that lane's log.
 */
public record Delivery(MessageId id, Message message, long lane, long offset, long timeMillis) {}
