/** The clients' protocol logic: state machines on one loop, which do no I/O of their own. */
package dev.braid.client.core;
