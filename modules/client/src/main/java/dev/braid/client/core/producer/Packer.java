package dev.braid.client.core.producer;

import java.nio.ByteBuffer;

/** Lets a {@link Backlog} hold its owner's sends as bytes. It is called on the loop. */
public interface Packer {
  /** The most that {@link #pack} writes. */
  int STATE_BYTES = 33;

  /** Whether all that the owner needs of the send can be made again. */
  boolean mayPack(Send send);

  /** Writes the owner's state, and returns the one object that must be kept. That is no send. */
  Object pack(Send send, ByteBuffer state);

  /** The backlog has the bytes, so the owner is to forget the send itself. */
  void onPacked(Send send);

  /** Returns a send that takes the place of the packed one. */
  Send unpack(byte[] record, Object kept, ByteBuffer state);
}
