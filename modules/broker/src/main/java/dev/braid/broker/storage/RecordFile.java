package dev.braid.broker.storage;

import dev.braid.log.store.CompressedFile;
import dev.braid.protocol.port.Files;

/** A segment's log file as its index sees it, in whichever form it is stored. For one task. */
interface RecordFile {
  /** Fills the start of the array. False if those bytes are missing or unreadable. */
  boolean read(long at, byte[] into, int length);

  static RecordFile open(Files files, String name, boolean compressed) {
    files.expectJumps(name);
    return compressed
        ? new CompressedFile(files, name)::read
        : (at, into, length) -> files.read(name, at, into, 0, length);
  }
}
