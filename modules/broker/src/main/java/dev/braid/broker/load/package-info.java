/** Measures the load of lanes and the delay of logs, and detects what is hot. */
package dev.braid.broker.load;
