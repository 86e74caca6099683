package dev.braid.server.logging;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;

/** Queues lines for a thread of its own. It drops those that do not fit, and says how many. */
final class DroppingAppender extends AsyncAppender {
  static final int QUEUED_LINES = 4_096;

  private long dropped;

  DroppingAppender() {
    setQueueSize(QUEUED_LINES);
    setDiscardingThreshold(0);
    setNeverBlock(true);
  }

  @Override
  protected synchronized void append(ILoggingEvent event) {
    if (getRemainingCapacity() < (dropped == 0 ? 1 : 2)) {
      dropped++;
      return;
    }
    if (dropped > 0) {
      Logger logger = ((LoggerContext) getContext()).getLogger(DroppingAppender.class);
      String text = dropped + " lines were dropped, since standard error was not being read";
      super.append(new LoggingEvent(Logger.FQCN, logger, Level.WARN, text, null, null));
      dropped = 0;
    }
    super.append(event);
  }
}
