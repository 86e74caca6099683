/**
 * What a leader's components share: the term's context, batching of proposals, and range splitting.
 * Nothing here outlives the term.
 */
@NullMarked
package dev.braid.broker.lead;

import org.jspecify.annotations.NullMarked;
