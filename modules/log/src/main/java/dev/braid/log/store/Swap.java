package dev.braid.log.store;

import dev.braid.log.Segment;
import java.util.List;
import java.util.function.Consumer;

/**
 * One attempt to replace some of an archive's segments with others. It begins before any of the new
 * files gets its name, and nobody deletes those until it has ended.
 */
public final class Swap {
  private final Archive archive;
  private final List<Segment> old;
  private final List<Segment> fresh;

  public Swap(Archive archive, List<Segment> old, List<Segment> fresh) {
    this.archive = archive;
    this.old = old;
    this.fresh = fresh;
    archive.claim(fresh);
  }

  /**
   * Call once the new files are durable. It fails, and discards them, if they lack anything that is
   * retained in the old ones, or if those have changed. It lasts through a crash, and frees the old
   * files, only after {@link Archive#flush}. It may never call back once the archive has stopped.
   */
  public void commit(Consumer<Boolean> done) {
    archive.replace(
        old,
        fresh,
        replaced -> {
          archive.release(fresh);
          done.accept(replaced);
        });
  }

  public void abandon() {
    archive.release(fresh);
  }
}
