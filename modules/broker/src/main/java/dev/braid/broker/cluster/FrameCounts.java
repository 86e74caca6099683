package dev.braid.broker.cluster;

import static dev.braid.protocol.model.NodeReport.Count.FRAMES;

import dev.braid.log.Marks;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.wire.Request;

/**
 * Counts frames by their path and kind, with no allocation. A frame between nodes is counted where
 * it arrives, so a sum over all nodes has each frame once.
 */
public final class FrameCounts {
  private static final String FROM_CLIENT = FRAMES + "from_client.";
  private static final String TO_RELAY = FRAMES + "to_relay.";
  private static final String TO_CLIENT = FRAMES + "to_client.";
  private static final String FROM_NODE = FRAMES + "from_node.";
  private static final String FROM_REPLICA = FRAMES + "from_replica.";

  private FrameCounts() {}

  public static void hello(Marks marks, Request.Hello hello) {
    marks.hit(hello.node() == Ids.NO_NODE ? FROM_CLIENT : FROM_NODE, Request.Hello.class);
  }

  public static Request fromClient(Marks marks, Request request) {
    if (request instanceof Request.Relay relay) {
      marks.hit(TO_RELAY, Request.CODEC.kindOf(relay.request()));
    } else {
      marks.hit(FROM_CLIENT, request.getClass());
    }
    return request;
  }

  public static void toClient(Marks marks, Class<?> kind) {
    marks.hit(TO_CLIENT, kind);
  }

  public static <T> T fromNode(Marks marks, T message) {
    if (message instanceof PeerMessage.OfLog ofLog) {
      marks.hit(FROM_REPLICA, ofLog.message().getClass());
    } else {
      marks.hit(FROM_NODE, message.getClass());
    }
    return message;
  }
}
