/** Appends, from their arrival at a log's leader to their answer. */
package dev.braid.broker.intake;
