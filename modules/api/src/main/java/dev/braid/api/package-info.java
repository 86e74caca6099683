/**
 * Everything that an application uses: start with {@link dev.braid.api.Braid}.
 *
 * <p>A {@link dev.braid.api.Producer} sends messages to a topic. The {@linkplain
 * dev.braid.api.Worker workers} of a consumer group share the topic's messages, and handle those
 * with the same key and sub-key in order. No other package of Braid is public API.
 */
@NullMarked
package dev.braid.api;

import org.jspecify.annotations.NullMarked;
