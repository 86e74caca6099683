/** Tells a copy of a topic what its named producers had stored, in rows that it may never get. */
package dev.braid.archive.names;
