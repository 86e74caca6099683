package dev.braid.protocol.port;

import java.util.Random;

/**
 * All that a state machine knows of the machine it runs on. Netty and the simulator each provide
 * one.
 */
public record Host(Loop loop, Network network, Random random) {}
