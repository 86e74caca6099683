/** A leader's periodic duties: trimming messages, and expiring producers and lanes. */
package dev.braid.broker.retention;
