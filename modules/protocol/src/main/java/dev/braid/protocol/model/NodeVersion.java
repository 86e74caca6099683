package dev.braid.protocol.model;

/**
 * What a node runs. See docs/upgrades.md.
 *
 * @param release its version and commit, as {@code braid --version} gives them
 * @param format that in which it stores and sends: the cluster's, as far as it has heard
 * @param newestFormat the newest that its release has
 */
public record NodeVersion(String release, int format, int newestFormat) {}
