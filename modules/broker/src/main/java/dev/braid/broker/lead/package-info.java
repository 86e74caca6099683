/**
 * What every duty of a log's leader needs: its term, a way to propose, and a way to cut ranges. And
 * the plainest of those duties, housekeeping. Nothing here outlives the term.
 */
package dev.braid.broker.lead;
