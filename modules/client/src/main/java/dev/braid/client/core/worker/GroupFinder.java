package dev.braid.client.core.worker;

import dev.braid.client.core.Call;
import dev.braid.client.core.Contact;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Finds a worker's topic and group by their names.
 *
 * @param found is given no group if that has been deleted
 */
record GroupFinder(
    Host host,
    Contact contact,
    WorkerCore.Spec spec,
    long timeoutNanos,
    BiConsumer<Result.TopicMap, Optional<Result.Joinable>> found,
    Consumer<Problem> failed) {

  void find(boolean mayCreate) {
    Call.start(
        host,
        contact,
        new Operation.FetchMap(spec.topic(), spec.id()),
        timeoutNanos,
        result -> {
          if (result instanceof Result.TopicMap map) {
            Optional<Result.Joinable> group =
                map.groups().stream()
                    .filter(it -> it.name().equals(spec.group()) && (!mayCreate || it.confirmed()))
                    .findAny();
            if (group.isEmpty() && mayCreate) {
              create();
            } else {
              found.accept(map, group);
            }
          } else {
            failed.accept(Result.problemOf(result));
          }
        });
  }

  private void create() {
    Call.start(
        host,
        contact,
        new Operation.EnsureGroup(spec.topic(), spec.group(), spec.settings()),
        timeoutNanos,
        result -> {
          if (result instanceof Result.Done) {
            find(false);
          } else {
            failed.accept(Result.problemOf(result));
          }
        });
  }
}
