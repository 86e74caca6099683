package trial;

import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.protocol.*;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.ThreadPool;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** One Ratis server. Log n is a three-replica group whose preferred leader is node n % 3. */
final class Engine {
  private final RaftServer server;
  private final RaftPeerId self;
  private final int basePort;
  private final ClientId client = ClientId.randomId();
  private final AtomicLong calls = new AtomicLong();

  Engine(int node, int basePort, File dir, boolean manyLogs, IntConsumer onLeading)
      throws IOException {
    this.self = RaftPeerId.valueOf("n" + node);
    this.basePort = basePort;
    Parameters parameters = new Parameters();
    GrpcConfigKeys.Server.setServicesCustomizer(
        parameters, (builder, types) -> builder.directExecutor());
    server =
        RaftServer.newBuilder()
            .setServerId(self)
            .setParameters(parameters)
            .setProperties(settings(basePort + node, dir, manyLogs))
            .setStateMachineRegistry(
                id ->
                    new BaseStateMachine() {
                      @Override
                      public CompletableFuture<Message> applyTransaction(TransactionContext t) {
                        updateLastAppliedTermIndex(
                            t.getLogEntry().getTerm(), t.getLogEntry().getIndex());
                        return CompletableFuture.completedFuture(Message.EMPTY);
                      }

                      @Override
                      public void notifyLeaderReady() {
                        onLeading.accept((int) id.getUuid().getLeastSignificantBits());
                      }
                    })
            .build();
    server.start();
  }

  /** Any -Draft.* system property overrides these. */
  private static RaftProperties settings(int port, File dir, boolean manyLogs) {
    RaftProperties p = new RaftProperties();
    RaftServerConfigKeys.setStorageDir(p, List.of(dir));
    GrpcConfigKeys.Server.setHost(p, "127.0.0.1");
    GrpcConfigKeys.Server.setPort(p, port);
    GrpcConfigKeys.setFlowControlWindow(p, SizeInBytes.valueOf("8MB"));
    GrpcConfigKeys.Server.setHeartbeatChannel(p, false);
    GrpcConfigKeys.Server.setWorkerGroupSize(p, 2);
    GrpcConfigKeys.Server.setBossGroupSize(p, 1);
    GrpcConfigKeys.Client.setWorkerGroupSize(p, 2);
    Rpc.setTimeoutMin(p, millis(500));
    Rpc.setTimeoutMax(p, millis(1000));
    // One submit thread per group keeps the entries in flight in order.
    ThreadPool.setClientCached(p, false);
    ThreadPool.setClientSize(p, 1);
    ThreadPool.setServerCached(p, false);
    ThreadPool.setServerSize(p, 1);
    Log.Appender.setWaitTimeMin(p, millis(0));
    Log.setLogMetadataEnabled(p, false); // otherwise each commit appends and syncs one more entry
    Log.setAppendEntriesComposeEnabled(p, false); // lets a follower sync several appends at once
    int bufferMiB = manyLogs ? 2 : 4;
    Log.Appender.setBufferByteLimit(p, SizeInBytes.valueOf(bufferMiB << 20));
    Log.setWriteBufferSize(p, SizeInBytes.valueOf((bufferMiB << 20) + 8));
    // Whole segments are cached on the heap, per group; these fit 1 GiB.
    Log.setSegmentSizeMax(p, SizeInBytes.valueOf(manyLogs ? "8MB" : "32MB"));
    Log.setSegmentCacheNumMax(p, manyLogs ? 1 : 2);
    RaftServerConfigKeys.RetryCache.setExpiryTime(p, millis(5000));
    for (String key : System.getProperties().stringPropertyNames()) {
      if (key.startsWith("raft.")) p.set(key, System.getProperty(key));
    }
    return p;
  }

  void open(int log) throws IOException {
    List<RaftPeer> peers = new ArrayList<>();
    for (int n = 0; n < 3; n++) {
      peers.add(
          RaftPeer.newBuilder()
              .setId("n" + n)
              .setAddress("127.0.0.1:" + (basePort + n))
              .setPriority(n == log % 3 ? 1 : 0)
              .build());
    }
    server.groupManagement(
        GroupManagementRequest.newAdd(
            client, self, calls.incrementAndGet(), RaftGroup.valueOf(groupId(log), peers), true));
  }

  /** Completes once the entry is committed, retrying while this node is not the log's leader. */
  CompletableFuture<Void> append(int log, byte[] entry, int length) {
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(client)
            .setServerId(self)
            .setGroupId(groupId(log))
            .setCallId(calls.incrementAndGet())
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry, 0, length)))
            .build();
    CompletableFuture<RaftClientReply> reply;
    try {
      reply = server.submitClientRequestAsync(request);
    } catch (IOException e) {
      reply = CompletableFuture.failedFuture(e);
    }
    return reply
        .handle((r, e) -> e == null && r.isSuccess())
        .thenCompose(
            ok ->
                ok
                    ? CompletableFuture.<Void>completedFuture(null)
                    : CompletableFuture.runAsync(
                            () -> {}, CompletableFuture.delayedExecutor(2, TimeUnit.MILLISECONDS))
                        .thenCompose(v -> append(log, entry, length)));
  }

  /** How many entries the slowest follower of a log that this node leads has yet to store. */
  long followerLag(int log) throws IOException {
    RaftServer.Division division = server.getDivision(groupId(log));
    long[] matches = division.getInfo().getFollowerMatchIndices();
    if (matches == null) return -1;
    return division.getRaftLog().getLastCommittedIndex() - Math.min(matches[0], matches[1]);
  }

  private static RaftGroupId groupId(int log) {
    return RaftGroupId.valueOf(new UUID(1, log));
  }

  private static TimeDuration millis(long n) {
    return TimeDuration.valueOf(n, TimeUnit.MILLISECONDS);
  }
}
