package dev.braid.protocol.wire;

import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.codec.Tag;

/**
 * Reads enough of a request to authorize it. A request's body is its record, the request that it
 * relays, or its operation's list. The body comes after everything that names a topic, a group or a
 * lane.
 */
public final class RequestHead {
  private static final Codec<Operation> OPERATIONS = Codec.of(Operation.class);
  private static final int APPEND = Request.Append.class.getAnnotation(Tag.class).value();
  private static final int RELAY = Request.Relay.class.getAnnotation(Tag.class).value();
  private static final int CALL = Request.Call.class.getAnnotation(Tag.class).value();

  private RequestHead() {}

  public static boolean mayHaveBody(byte[] frame) {
    return frame.length > 0 && (frame[0] == APPEND || frame[0] == RELAY || frame[0] == CALL);
  }

  /** The request with an empty body. For a relayed request, it is the one inside. */
  public static Request decode(byte[] frame) {
    ByteReader in =
        new ByteReader(frame).limitedTo(Limits.STRING_BYTES, Limits.LIST_ITEMS).withoutBodies();
    if (frame.length > 0 && frame[0] == CALL) {
      in.skip(1);
      return new Request.Call(in.varint(), OPERATIONS.read(in));
    }
    Request head = Request.CODEC.read(in);
    return head instanceof Request.Relay ? Request.CODEC.read(in) : head;
  }

  /** The bytes with which every append to this topic begins, and no other request. */
  public static byte[] appendPrefix(int topic) {
    return new ByteWriter().int8(APPEND).varint(topic).finish();
  }
}
