package dev.braid.gateway.kafka;

import dev.braid.protocol.model.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;

/**
 * Stands between one client and every gateway, and keeps giving the leader a new address while
 * batches are in flight at the old one. Of those, the first is stored at every second move, and
 * none is ever answered. So a fresh batch may reach the new address ahead of one that is stored
 * nowhere.
 */
final class MovingProxy implements AutoCloseable {
  private static final int BATCHES_BEFORE_A_MOVE = 8;
  private static final int MILLIS_TO_FALL_BEHIND = 300;

  /** A request that has been passed on. */
  private record Asked(RequestHeader header, boolean moves, int nextSequence) {}

  /** The moves at which a batch was in flight. */
  final AtomicInteger moves = new AtomicInteger();

  /** The connections whose first batch was not the client's oldest unanswered one. */
  final AtomicInteger overtakings = new AtomicInteger();

  volatile String software;
  volatile boolean moving = true;

  private final KafkaCluster cluster;
  private final boolean changesLeaderId;
  private final List<ServerSocket> listeners = new ArrayList<>();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicInteger oldestUnanswered = new AtomicInteger();
  private final AtomicInteger leader = new AtomicInteger();

  /**
   * @param changesLeaderId whether each address is a broker of its own, as the port's are not
   */
  MovingProxy(KafkaCluster cluster, boolean changesLeaderId) throws IOException {
    this.cluster = cluster;
    this.changesLeaderId = changesLeaderId;
    while (listeners.size() < cluster.processes.nodes().size()) {
      listeners.add(new ServerSocket(0, 50, InetAddress.getLoopbackAddress()));
    }
    listeners.forEach(listener -> start(() -> accept(listener)));
  }

  Address address() {
    return new Address("127.0.0.1", listeners.getFirst().getLocalPort());
  }

  private void start(Callable<Void> untilItsSocketCloses) {
    var _ = threads.submit(untilItsSocketCloses);
  }

  private Void accept(ServerSocket listener) throws IOException {
    Address port = cluster.port(listeners.indexOf(listener) + 1);
    while (true) {
      Pipe pipe = new Pipe(listener.accept(), new Socket(port.host(), port.port()));
      start(pipe::passRequests);
      start(pipe::passResponses);
    }
  }

  private final class Pipe {
    private final Socket client;
    private final Socket gateway;
    private final Queue<Asked> asked = new ConcurrentLinkedQueue<>();
    private final AtomicInteger batchesBehind = new AtomicInteger();

    Pipe(Socket client, Socket gateway) throws IOException {
      this.client = client;
      this.gateway = gateway;
      client.setTcpNoDelay(true);
      gateway.setTcpNoDelay(true);
    }

    Void passRequests() throws IOException {
      boolean moved = false;
      try (client;
          gateway) {
        for (int batches = 0; ; ) {
          byte[] frame = RawClient.readFrame(client);
          KafkaRequest request = KafkaRequest.parse(Side.PRODUCERS, ByteBuffer.wrap(frame), true);
          if (request.body() instanceof ApiVersionsRequestData it) {
            software = it.clientSoftwareName() + " " + it.clientSoftwareVersion();
          }
          ApiKeys api = request.header().apiKey();
          int nextSequence = 0;
          if (request.body() instanceof ProduceRequestData it) {
            var records = it.topicData().iterator().next().partitionData().getFirst().records();
            var batch = ((MemoryRecords) records).firstBatch();
            nextSequence = batch.lastSequence() + 1;
            if (batches++ == 0 && batch.baseSequence() > oldestUnanswered.get()) {
              overtakings.incrementAndGet();
            }
          }
          if (!moved) {
            moved = moving && api == ApiKeys.METADATA && batches >= BATCHES_BEFORE_A_MOVE;
            asked.add(new Asked(request.header(), moved, nextSequence));
            RawClient.writeFrame(gateway, frame);
          } else if (api == ApiKeys.PRODUCE
              && batchesBehind.getAndIncrement() == 0
              && moves.get() % 2 == 0) {
            RawClient.writeFrame(gateway, frame);
          }
        }
      }
    }

    Void passResponses() throws IOException, InterruptedException {
      try (client;
          gateway) {
        for (boolean moved = false; !moved; ) {
          byte[] frame = RawClient.readFrame(gateway);
          Asked request = asked.remove();
          moved = request.moves;
          if (moved) {
            move();
          }
          var response = AbstractResponse.parseResponse(ByteBuffer.wrap(frame), request.header);
          if (response.data() instanceof MetadataResponseData metadata) {
            frame = rewrite(request.header, metadata);
          } else if (response.errorCounts().containsKey(Errors.NONE)) {
            oldestUnanswered.accumulateAndGet(request.nextSequence, Math::max);
          }
          RawClient.writeFrame(client, frame);
        }
        Thread.sleep(MILLIS_TO_FALL_BEHIND);
        return null;
      }
    }

    private void move() throws InterruptedException {
      for (int i = 0; i < MILLIS_TO_FALL_BEHIND && batchesBehind.get() < 2; i++) {
        Thread.sleep(1);
      }
      moves.addAndGet(Math.min(1, batchesBehind.get()));
      leader.incrementAndGet();
    }
  }

  private byte[] rewrite(RequestHeader header, MetadataResponseData metadata) {
    int node = leader.get() % listeners.size() + 1;
    int leaderId = changesLeaderId ? node : Brokers.LEADER;
    metadata.brokers().clear();
    for (int id = 1; id <= listeners.size(); id++) {
      var broker = new MetadataResponseBroker().setNodeId(id == node ? leaderId : id);
      int port = listeners.get(id - 1).getLocalPort();
      metadata.brokers().add(broker.setHost(address().host()).setPort(port));
    }
    metadata.setControllerId(leaderId);
    metadata.topics().forEach(topic -> topic.partitions().forEach(it -> it.setLeaderId(leaderId)));
    return Utils.toArray(KafkaRequest.encode(header, metadata));
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket listener : listeners) {
      listener.close();
    }
    threads.shutdownNow();
  }
}
