package dev.braid.broker.group;

import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.storage.PageRequest;
import dev.braid.broker.storage.Pages;
import dev.braid.protocol.model.Page;
import java.util.Optional;

/** Reads the lane for a slice that goes in {@link Steps}. Only its leader may see what is sent. */
final class StepReader {
  private final LeaderContext context;
  private final GroupLane groupLane;
  private final Runnable onRead;

  /** The last that was read; or null. */
  private Page page;

  private boolean isReading;

  StepReader(LeaderContext context, GroupLane groupLane, Runnable onRead) {
    this.context = context;
    this.groupLane = groupLane;
    this.onRead = onRead;
  }

  /** A page that has the slice's next offset; or empty, until one has been read. */
  Optional<Page> pageAt(Place slice, long limit) {
    long from = slice.offset();
    if (page != null && from < page.to()) {
      return Optional.of(page);
    } else if (!isReading && from < limit) {
      isReading = true;
      groupLane.reader.read(
          groupLane.lane,
          PageRequest.onePage(
              groupLane.lane.id(), slice.range(), from, limit, groupLane.sinceMillis),
          result -> keep(result.found().map(Pages::first)));
    }
    return Optional.empty();
  }

  private void keep(Optional<Page> found) {
    isReading = false;
    page = found.orElse(null);
    // The group or its lane may have gone meanwhile.
    if (page != null
        && !context.isOver()
        && context.lanes().get(page.lane()) != null
        && groupLane.cursor() != null) {
      onRead.run();
    }
  }
}
