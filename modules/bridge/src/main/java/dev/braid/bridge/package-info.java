/** A group that copies a topic into Kafka, for stock consumers. See docs/bridge.md. */
package dev.braid.bridge;
