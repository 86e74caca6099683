package dev.braid.bench.driver;

import dev.braid.bench.workload.WorkloadException;
import java.util.ServiceLoader;

/** Finds targets by name. Each peer's come with a module of its own. */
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
                        + "'; there are braid, kafka, kafka-salted, kafka-salted-fsync,"
                        + " pulsar and pulsar-salted. A peer needs its module on the class path"));
  }
}
