package dev.braid.broker.group;

/** What a lane is to a group. A worker gives a surge what its usual traffic leaves. */
enum Traffic {
  USUAL,
  SURGE
}
