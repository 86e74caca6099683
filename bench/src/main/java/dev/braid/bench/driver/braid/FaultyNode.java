package dev.braid.bench.driver.braid;

import dev.braid.bench.driver.Servers;
import dev.braid.log.disk.Disk;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.port.Network;
import dev.braid.server.Decorators;
import dev.braid.server.ServerMain;
import java.util.List;

/** An ordinary node, but for a disk and a network that go wrong when its input says so. */
public final class FaultyNode implements Decorators {
  private final Impairments impairments = new Impairments();
  private final FaultyNetwork network = new FaultyNetwork(impairments);

  private FaultyNode() {}

  public static void main(String[] flags) {
    FaultyNode node = new FaultyNode();
    Servers.followInput(node.impairments::set);
    ServerMain.run(List.of(flags), node);
  }

  @Override
  public Disk disk(Disk real, Loop loop) {
    return new FaultyDisk(real, loop, impairments);
  }

  @Override
  public Network network(Network real, Loop loop) {
    return network.dialling(real);
  }

  @Override
  public Connection.Listener listener(Connection.Listener broker, Loop loop) {
    return network.accepting(broker);
  }
}
