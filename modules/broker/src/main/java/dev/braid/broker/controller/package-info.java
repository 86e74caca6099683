/**
 * The state machine on log 0, which keeps the metadata: membership, placement, repair and balance.
 * It is on no message's path.
 */
package dev.braid.broker.controller;
