package dev.braid.sim.fault;

import java.util.List;

/** Faults and checks that are off until the bug that they find is fixed. */
public enum Pending {
  IDS,
  MEMBERS,
  REACH,
  DISKS;

  private static final List<String> ON = List.of(System.getProperty("braid.on", "").split(","));

  public boolean isOn() {
    return ON.contains(name()) || ON.contains("ALL");
  }
}
