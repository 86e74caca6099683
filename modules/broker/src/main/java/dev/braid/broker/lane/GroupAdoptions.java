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
  private static final int FORMAT_OF_PROMOTIONS = 5;

  /** No group has this ID. Its row says since when promotions have been recorded. */
  private static final int RECORDING = 0;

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

  /** A standby's groups begin to work only when it is promoted. */
  void adopt(Catalog before, Catalog now, int format, long uptimeMillis) {
    Map<Integer, Long> next = new TreeMap<>();
    for (GroupInfo it : now.groups()) {
      boolean promoted =
          format >= FORMAT_OF_PROMOTIONS
              && before.isStandby(it.topic())
              && !now.isStandby(it.topic());
      next.put(it.id(), it.id() > before.lastId() || promoted ? uptimeMillis : uptimeOf(it.id()));
    }
    if (format >= FORMAT_OF_PROMOTIONS) {
      next.put(RECORDING, uptimes.getOrDefault(RECORDING, uptimeMillis));
    }
    uptimes = next;
  }

  /** When a group began to work, at the latest. The caller saw any promotion since that uptime. */
  long beginningOf(GroupInfo group, long watchedSince) {
    long unrecorded = Math.min(watchedSince, uptimes.getOrDefault(RECORDING, Long.MAX_VALUE));
    boolean hasFollowed = group.followed() > 0 && group.followed() <= Integer.MAX_VALUE;
    return Math.max(uptimeOf(group.id()), hasFollowed ? unrecorded : 0);
  }

  /** 0 if an earlier version adopted it. */
  private long uptimeOf(int group) {
    return uptimes.getOrDefault(group, 0L);
  }
}
