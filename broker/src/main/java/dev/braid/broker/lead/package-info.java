/**
 * What every duty of a log's leader needs: its term, and a way to propose. Nothing here outlives
 * the term.
 */
package dev.braid.broker.lead;
