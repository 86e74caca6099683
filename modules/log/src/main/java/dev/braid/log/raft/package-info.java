/**
 * The one place that knows MicroRaft. It elects leaders and commits entries; the entries themselves
 * stay in our store. Each known flaw of MicroRaft 0.9 is closed here by a guard, named in a
 * comment. Some guards reach into its implementation classes, so recheck them all at any upgrade.
 */
package dev.braid.log.raft;
