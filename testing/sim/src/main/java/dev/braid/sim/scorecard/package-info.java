/** Judges load control on many loads and seeds at once, so that no rule is tuned to one run. */
package dev.braid.sim.scorecard;
