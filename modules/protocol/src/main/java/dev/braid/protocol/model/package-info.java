/** The glossary's words as plain records, and the format of a message. */
package dev.braid.protocol.model;
