package dev.braid.log.replica;

import dev.braid.log.LogMessage;
import dev.braid.log.ReplicaContext;
import dev.braid.log.disk.Folder;
import dev.braid.log.store.Archive;
import dev.braid.log.store.Segment;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps closed segments sound: rereads them slowly, replaces damaged files from peers, and serves
 * files to peers.
 */
final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final long REST_NANOS = 10 * Clock.SECOND;
  private static final long RETRY_NANOS = 200 * Clock.MILLISECOND;

  private final ReplicaContext context;
  private final Folder folder;
  private final Archive archive;
  private final Set<Segment.Part> broken = new LinkedHashSet<>();
  private final ArrayDeque<Segment.Part> unscrubbed = new ArrayDeque<>();
  private Download download;
  private long repairAt;
  private int attempts;
  private long scrubAt;
  private CRC32C scrubSum = new CRC32C();
  private long scrubbedBytes;

  Scrubber(ReplicaContext context, Folder folder, Archive archive) {
    this.context = context;
    this.folder = folder;
    this.archive = archive;
    this.scrubAt = context.nanos() + Clock.SECOND;
  }

  void suspect(Segment.Part part) {
    if (archive.keeps(part.segment()) && broken.add(part)) {
      context.marks().hit("log.file_damaged");
      LOG.warn(
          "log {}: {} is damaged or missing, and will be fetched from a peer",
          context.log(),
          part.name());
    }
  }

  int brokenCount() {
    return broken.size();
  }

  void tick(List<ReplicaId> members) {
    broken.removeIf(part -> !archive.keeps(part.segment()));
    if (download != null) {
      download.tick();
    } else if (!broken.isEmpty() && context.nanos() >= repairAt) {
      repair(members.stream().filter(member -> !member.equals(context.self())).toList());
    }
    if (context.nanos() >= scrubAt) {
      scrub();
    }
  }

  private void repair(List<ReplicaId> peers) {
    if (peers.isEmpty()) {
      return;
    }
    // At random, so that a file that nobody has does not hold up the rest.
    Segment.Part part = List.copyOf(broken).get(context.host().random().nextInt(broken.size()));
    download =
        new Download(
            context,
            folder,
            peers.get(attempts % peers.size()),
            part,
            part.name(),
            copied -> {
              download = null;
              if (copied) {
                broken.remove(part);
                context.marks().hit("log.file_repaired");
                LOG.info("log {}: repaired {}", context.log(), part.name());
              } else {
                attempts++;
                repairAt = context.nanos() + RETRY_NANOS;
              }
            });
  }

  private void scrub() {
    Segment.Part part = unscrubbed.peek();
    if (part == null) {
      unscrubbed.addAll(archive.durable().parts());
      scrubAt = context.nanos() + (unscrubbed.isEmpty() ? Clock.SECOND : 0);
      return;
    }
    long from = scrubbedBytes;
    CRC32C sum = scrubSum;
    scrubAt = Long.MAX_VALUE;
    folder.read(
        files -> part.digest(files, part.name(), from, sum),
        next -> {
          scrubbedBytes = next;
          if (archive.isEvicted(part.segment())) {
            folder.evict(part.name(), 0, Long.MAX_VALUE);
          }
          if (next < 0 || next == part.bytes()) {
            if (next < 0 || (int) sum.getValue() != part.checksum()) {
              suspect(part);
            }
            unscrubbed.poll();
            scrubbedBytes = 0;
            scrubSum = new CRC32C();
          }
          long pause =
              Math.max(0, next - from) * Clock.SECOND / context.settings().scrubBytesPerSecond();
          scrubAt = context.nanos() + (unscrubbed.isEmpty() ? REST_NANOS : pause);
        });
  }

  void onChunk(ReplicaId from, LogMessage.Chunk chunk) {
    if (download != null) {
      download.onChunk(from, chunk);
    }
  }

  void serve(ReplicaId to, LogMessage.FetchChunk fetch) {
    long size =
        archive.durable().parts().stream()
            .filter(part -> part.name().equals(fetch.file()))
            .mapToLong(Segment.Part::bytes)
            .sum();
    int length = fetch.at() < 0 ? 0 : Math.clamp(size - fetch.at(), 0, Download.CHUNK_BYTES);
    folder.read(
        files -> {
          byte[] bytes = new byte[length];
          return length > 0 && files.read(fetch.file(), fetch.at(), bytes, 0, length)
              ? bytes
              : new byte[0];
        },
        bytes -> context.send(to, new LogMessage.Chunk(fetch.file(), fetch.at(), bytes)));
  }

  void stop() {
    if (download != null) {
      download.cancel();
    }
  }
}
