package dev.braid.log.store;

import dev.braid.log.LogSettings;
import dev.braid.log.Marks;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Files;
import dev.braid.protocol.port.Folder;
import dev.braid.protocol.port.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rereads {@link SmallFile}s from the device. Nothing else reads them until the next start, and by
 * then their values would be gone from memory too.
 */
public final class SmallFileScrubber {
  private static final Logger LOG = LoggerFactory.getLogger(SmallFileScrubber.class);
  private static final long REST_NANOS = 5 * Clock.SECOND;

  private record Watched(String name, BooleanSupplier isSaved, Runnable saveAgain) {}

  private record Pass(List<Watched> damaged, long bytes) {}

  private final String owner;
  private final Folder folder;
  private final Loop loop;
  private final Marks marks;
  private final long bytesPerSecond;
  private final List<Watched> watched = new ArrayList<>();
  private long scrubAt;
  private boolean stopped;

  public SmallFileScrubber(
      String owner, Folder folder, Loop loop, LogSettings settings, Marks marks) {
    this.marks = marks;
    this.owner = owner;
    this.folder = folder;
    this.loop = loop;
    this.bytesPerSecond = settings.scrubBytesPerSecond();
    this.scrubAt = loop.nanos() + REST_NANOS;
  }

  /** The file must be sound whenever {@code isSaved} holds. */
  public void watch(String name, BooleanSupplier isSaved, Runnable saveAgain) {
    watched.add(new Watched(name, isSaved, saveAgain));
  }

  public void tick() {
    if (loop.nanos() >= scrubAt) {
      scrubAt = Long.MAX_VALUE;
      List<Watched> saved = watched.stream().filter(it -> it.isSaved.getAsBoolean()).toList();
      folder.read(files -> scrub(saved, files.uncached()), this::onScrubbed);
    }
  }

  private static Pass scrub(List<Watched> saved, Files files) {
    List<Watched> damaged = new ArrayList<>();
    long bytes = 0;
    for (Watched file : saved) {
      // Twice, since another queue may replace the file in the middle of a reading.
      if (IntStream.range(0, 2).anyMatch(_ -> SmallFile.isSound(files, file.name))) {
        bytes += files.size(file.name);
      } else {
        damaged.add(file);
      }
    }
    return new Pass(damaged, bytes);
  }

  private void onScrubbed(Pass pass) {
    if (stopped) {
      return;
    }
    Runnable rest =
        () -> scrubAt = loop.nanos() + REST_NANOS + pass.bytes * Clock.SECOND / bytesPerSecond;
    for (Watched file : pass.damaged) {
      marks.hit("log.file_damaged");
      LOG.warn("{}: the file '{}' is damaged or missing, and is saved again", owner, file.name);
      file.saveAgain.run();
    }
    if (pass.damaged.isEmpty()) {
      rest.run();
    } else {
      folder.sync(rest); // Or saves would pile up on a disk that is full.
    }
  }

  public void stop() {
    stopped = true;
  }
}
