/** What clients and nodes say to each other. docs/protocol.md describes it. */
package dev.braid.protocol.wire;
