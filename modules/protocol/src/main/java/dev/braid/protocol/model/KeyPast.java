package dev.braid.protocol.model;

/** The past of one key, or of a starting lane's keys together, as a leader passes it on. */
public record KeyPast(int topic, Range keys, UsualRate usual) {}
