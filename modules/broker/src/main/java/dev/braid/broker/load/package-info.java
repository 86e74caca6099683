/** Measures a leader's lanes and its clients' delay, and detects hot lanes and overload. */
package dev.braid.broker.load;
