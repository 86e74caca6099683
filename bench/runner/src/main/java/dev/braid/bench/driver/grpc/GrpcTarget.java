package dev.braid.bench.driver.grpc;

import dev.braid.api.Address;
import dev.braid.bench.driver.Clients;
import dev.braid.bench.driver.Control;
import dev.braid.bench.driver.Endpoint;
import dev.braid.bench.driver.Servers;
import dev.braid.bench.driver.Target;
import dev.braid.bench.driver.braid.BraidTarget;
import dev.braid.bench.workload.Fault;
import dev.braid.bench.workload.Workload;
import dev.braid.bench.workload.WorkloadException;
import dev.braid.gateway.grpc.GrpcPort;
import java.nio.file.Path;
import java.util.List;

/** Braid, with every producer and worker behind its gRPC API. Each node is also a gateway. */
public abstract class GrpcTarget implements Target {
  private final BraidTarget braid = new BraidTarget();

  /** Through gRPC's Java stubs, which are cheap enough to offer a sale. */
  public static final class Stubs extends GrpcTarget {
    @Override
    public String name() {
      return "grpc";
    }

    @Override
    public Clients clients(Workload workload, Endpoint endpoint, int threads) {
      return new StubClients(
          new Gateways(gatewaysOf(endpoint), endpoint.clientCredentials(), threads));
    }
  }

  /** Through the TypeScript and Python clients, half each. */
  public static final class Shipped extends GrpcTarget {
    @Override
    public String name() {
      return "grpc-clients";
    }

    @Override
    public Clients clients(Workload workload, Endpoint endpoint, int threads) {
      return new BridgedClients(gatewaysOf(endpoint), endpoint.clientCredentials());
    }
  }

  static List<Address> gatewaysOf(Endpoint endpoint) {
    int offset = new GrpcPort().portOffset();
    return Address.parseAll(endpoint.seeds()).stream()
        .map(seed -> new Address(seed.host(), seed.port() + offset))
        .toList();
  }

  @Override
  public int sendsPerThread() {
    return braid.sendsPerThread();
  }

  @Override
  public Workload fit(Workload workload, List<String> notes) {
    if (workload.groups().stream().anyMatch(group -> !group.pauses().isEmpty())
        || workload.faults().stream()
            .anyMatch(fault -> fault.aim().victim() == Fault.Victim.WORKER)) {
      throw new WorkloadException(name() + " cannot pause workers, or aim faults at them");
    }
    return workload;
  }

  @Override
  public Servers servers(Workload workload, Path folder) {
    return braid.servers(workload, folder, List.of("--grpc=on"));
  }

  @Override
  public Control control(Endpoint endpoint) {
    return braid.control(endpoint);
  }
}
