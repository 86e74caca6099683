/** Probes by which a node finds that it is unfit to lead. */
package dev.braid.broker.health;
