package dev.braid.console.metrics;

import com.sun.management.OperatingSystemMXBean;
import dev.braid.net.Transport;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.lang.management.ManagementFactory;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A node's metrics, in Prometheus's text format. The broker's are registered afresh at each scrape,
 * so that a log that has moved away, or a topic that was deleted, leaves no series behind.
 */
public final class Metrics {
  private static final PrometheusMeterRegistry PROCESS =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

  /** Their names break Prometheus's conventions. */
  private static final Set<String> LEFT_OUT = Set.of("process.cpu.time", "system.cpu.count");

  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  static {
    PROCESS.config().meterFilter(MeterFilter.deny(id -> LEFT_OUT.contains(id.getName())));
    Stream.of(
            new JvmMemoryMetrics(),
            new JvmGcMetrics(),
            new ProcessorMetrics(),
            new FileDescriptorMetrics(),
            new UptimeMetrics())
        .forEach(binder -> binder.bindTo(PROCESS));
    Gauge.builder("netty.direct.memory.bytes", Transport::directMemoryBytes)
        .description("Netty's buffers outside the heap, which the JVM does not count.")
        .register(PROCESS);
    FunctionCounter.builder("process.cpu.seconds", SYSTEM, it -> it.getProcessCpuTime() / 1e9)
        .description("The processor time that the process has used.")
        .register(PROCESS);
  }

  private Metrics() {}

  /** For meters that live as long as the process. */
  public static MeterRegistry ofProcess() {
    return PROCESS;
  }

  public static String scrape(Vitals vitals) {
    PrometheusMeterRegistry broker = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    try {
      new Gauges(vitals, broker).register();
      new Counters(vitals.report(), broker).register();
      return broker.scrape() + PROCESS.scrape();
    } finally {
      broker.close();
    }
  }
}
