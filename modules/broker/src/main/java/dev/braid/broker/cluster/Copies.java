package dev.braid.broker.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Passes each change of some state on to its copies on other loops. What a change refers to must
 * never change itself.
 */
public final class Copies<T> {
  private final List<Consumer<Consumer<T>>> followers = new ArrayList<>(0);

  /** The copy must be as the original is now. Only its own loop may touch it from then on. */
  public void add(T copy, Executor itsLoop) {
    followers.add(change -> itsLoop.execute(() -> change.accept(copy)));
  }

  void follow(Consumer<T> change) {
    followers.forEach(it -> it.accept(change));
  }
}
