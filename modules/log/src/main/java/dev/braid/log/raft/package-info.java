/**
 * The only package that uses MicroRaft, which elects leaders and commits entries; the entries
 * themselves stay in our store. Each known flaw of MicroRaft 0.9 has a workaround here, called a
 * guard and, named in a comment. Some guards reach into its implementation classes, so recheck them
 * all at any upgrade.
 */
@NullMarked
package dev.braid.log.raft;

import org.jspecify.annotations.NullMarked;
