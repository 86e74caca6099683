/** What a state machine is handed: a loop, a clock and a network, real or simulated. */
package dev.braid.protocol.port;
