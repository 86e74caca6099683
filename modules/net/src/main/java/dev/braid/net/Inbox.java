package dev.braid.net;

/** What a front has heard from one socket, while it waits on the node's loop for its turn. */
final class Inbox {
  /** A frame and the account that it was charged to; or else other news. Running it files it. */
  static final class Event implements Runnable {
    final byte[] frame;
    final ReadCredit.Account account;
    final Runnable news;
    private final AcceptedConnection connection;
    private Event next;

    Event(AcceptedConnection connection, byte[] frame, ReadCredit.Account account, Runnable news) {
      this.connection = connection;
      this.frame = frame;
      this.account = account;
      this.news = news;
    }

    @Override
    public void run() {
      connection.onEvent(this);
    }
  }

  private Event first;
  private Event last;

  boolean isEmpty() {
    return first == null;
  }

  void add(Event event) {
    if (first == null) {
      first = event;
    } else {
      last.next = event;
    }
    last = event;
  }

  Event remove() {
    Event event = first;
    first = event.next;
    last = first == null ? null : last;
    event.next = null;
    return event;
  }
}
