/** The policies: which lanes split, move or merge, when, and into which logs. */
package dev.braid.broker.scaling;
