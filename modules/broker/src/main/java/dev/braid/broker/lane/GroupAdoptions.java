package dev.braid.broker.lane;

import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.model.GroupInfo;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The uptime at which a log adopted each of its groups. A group, or a seek, has left nothing unread
 * from before then.
 */
final class GroupAdoptions {
  private static final Codec<Image> IMAGE = Codec.of(Image.class);

  private record Adoption(int group, long uptimeMillis) {}

  private record Image(List<Adoption> adoptions) {}

  private Map<Integer, Long> uptimes = new TreeMap<>();

  /** From the end of a checkpoint, where earlier versions wrote nothing. */
  GroupAdoptions(ByteReader in, int format) {
    if (in.remaining() > 0) {
      IMAGE.in(format).read(in).adoptions.forEach(it -> uptimes.put(it.group, it.uptimeMillis));
    }
  }

  void write(ByteWriter out, int format) {
    IMAGE
        .in(format)
        .write(
            out,
            new Image(
                uptimes.keySet().stream().map(it -> new Adoption(it, uptimeOf(it))).toList()));
  }

  /** Groups with IDs up to {@code knownId} were adopted earlier. */
  void adopt(List<GroupInfo> groups, int knownId, long uptimeMillis) {
    Map<Integer, Long> next = new TreeMap<>();
    groups.forEach(it -> next.put(it.id(), it.id() > knownId ? uptimeMillis : uptimeOf(it.id())));
    uptimes = next;
  }

  /** 0 if an earlier version adopted it. */
  long uptimeOf(int group) {
    return uptimes.getOrDefault(group, 0L);
  }
}
