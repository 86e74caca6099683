/**
 * Noticing heat, deciding to split or merge, and carrying a seal through the logs that it touches.
 */
package dev.braid.broker.seal;
