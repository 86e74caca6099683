/**
 * Reads a topic out of stopped nodes' folders, and says what they lack. Start at {@code Export}.
 */
package dev.braid.broker.export;
