package dev.braid.bench.driver;

import dev.braid.bench.workload.WorkloadException;
import java.util.ServiceLoader;

/** Finds targets by name. Kafka's come with the module {@code bench-kafka}. */
public final class Targets {
  private Targets() {}

  public static Target find(String name) {
    return ServiceLoader.load(Target.class).stream()
        .map(ServiceLoader.Provider::get)
        .filter(target -> target.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new WorkloadException(
                    "no target is named '"
                        + name
                        + "'; there are braid and, with bench-kafka on the class path, kafka,"
                        + " kafka-salted and kafka-salted-fsync"));
  }
}
