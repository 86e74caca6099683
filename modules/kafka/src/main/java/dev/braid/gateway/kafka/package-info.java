/**
 * Kafka's protocol, for producers only. Every topic appears to have one partition.
 *
 * <p>A record is acknowledged only on evidence that it is stored, and never on the strength of a
 * sequence number alone: see {@link dev.braid.gateway.kafka.TopicWriter}.
 */
@NullMarked
package dev.braid.gateway.kafka;

import org.jspecify.annotations.NullMarked;
