package dev.braid.client;

/** What a {@link Braid} needs of each of its producers, named or not. */
interface OpenProducer {
  /** Waits until every earlier send has completed or failed. */
  void awaitAnswers();

  void close();

  /** Its loop may have lost one of its tasks. */
  void fail(Error cause);
}
