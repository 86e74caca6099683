/**
 * The seal protocol, which replaces lanes by their children across logs. It is safe under any
 * {@link dev.braid.broker.seal.SealPolicy}.
 */
@NullMarked
package dev.braid.broker.seal;

import org.jspecify.annotations.NullMarked;
