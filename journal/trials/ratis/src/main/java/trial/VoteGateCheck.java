package trial;

import java.io.File;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.protocol.*;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.io.grpc.*;
import org.apache.ratis.util.TimeDuration;

/**
 * Shows that a replica which returns with an empty disk can take appends while it neither votes nor
 * stands. Arguments: an empty data folder and a base port.
 */
public final class VoteGateCheck {
  private static final ClientId CLIENT = ClientId.randomId();
  private static final AtomicLong CALLS = new AtomicLong();
  private static volatile boolean gated = true;

  public static void main(String[] args) throws Exception {
    int port = Integer.parseInt(args[1]);
    RaftGroup group =
        RaftGroup.valueOf(
            RaftGroupId.randomId(),
            IntStream.range(0, 3)
                .mapToObj(
                    n ->
                        RaftPeer.newBuilder()
                            .setId("n" + n)
                            .setAddress("127.0.0.1:" + (port + n))
                            .setPriority(n < 2 ? 1 : 0)
                            .build())
                .toList());
    RaftGroupId id = group.getGroupId();
    RaftServer[] s = new RaftServer[3];
    for (int n = 0; n < 3; n++) s[n] = start(group, n, port, new File(args[0], "n" + n), false);
    while (!s[0].getDivision(id).getInfo().isLeaderReady()
        && !s[1].getDivision(id).getInfo().isLeaderReady()) Thread.sleep(50);
    RaftServer first = s[0].getDivision(id).getInfo().isLeader() ? s[0] : s[1];
    RaftServer second = first == s[0] ? s[1] : s[0];
    write(first, id);
    report("written", id, s);

    s[2].close();
    s[2] = start(group, 2, port, new File(args[0], "empty"), true);
    s[2].leaderElectionManagement(
        LeaderElectionManagementRequest.newPause(
            CLIENT, s[2].getId(), id, CALLS.incrementAndGet()));
    Thread.sleep(3000); // idle at first
    for (int i = 0; i < 30; i++) {
      write(first, id);
      Thread.sleep(1000);
    }
    report("n2 back empty and gated, 30 s of writes under the same leader", id, s);

    // The old leader never lowers its matchIndex for n2; a new term starts afresh.
    first.transferLeadership(
        new TransferLeadershipRequest(
            CLIENT, first.getId(), id, CALLS.incrementAndGet(), second.getId(), 3000));
    Thread.sleep(2000);
    report("after a leadership transfer", id, s);

    second.close();
    Thread.sleep(5000);
    report("leader gone, n2 still gated", id, first, s[2]);

    gated = false;
    s[2].leaderElectionManagement(
        LeaderElectionManagementRequest.newResume(
            CLIENT, s[2].getId(), id, CALLS.incrementAndGet()));
    Thread.sleep(3000);
    report("gate lifted", id, first, s[2]);
    Runtime.getRuntime().halt(0);
  }

  private static RaftServer start(RaftGroup group, int n, int port, File dir, boolean gate)
      throws Exception {
    RaftProperties p = new RaftProperties();
    RaftServerConfigKeys.setStorageDir(p, List.of(dir));
    GrpcConfigKeys.Server.setHost(p, "127.0.0.1");
    GrpcConfigKeys.Server.setPort(p, port + n);
    Parameters parameters = new Parameters();
    if (gate) {
      // The pause can only be requested after start; a long first timeout covers the gap.
      RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(p, TimeDuration.ONE_SECOND.multiply(2));
      RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(p, TimeDuration.ONE_SECOND.multiply(3));
      GrpcConfigKeys.Server.setServicesCustomizer(
          parameters,
          (builder, types) ->
              builder.intercept(
                  new ServerInterceptor() {
                    @Override
                    public <Q, R> ServerCall.Listener<Q> interceptCall(
                        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
                      if (!gated
                          || !call.getMethodDescriptor().getBareMethodName().equals("requestVote"))
                        return next.startCall(call, headers);
                      call.close(Status.UNAVAILABLE.withDescription("catching up"), new Metadata());
                      return new ServerCall.Listener<>() {};
                    }
                  }));
    }
    RaftServer server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf("n" + n))
            .setGroup(group)
            .setProperties(p)
            .setParameters(parameters)
            .setStateMachine(new BaseStateMachine())
            .build();
    server.start();
    return server;
  }

  private static void write(RaftServer leader, RaftGroupId id) throws Exception {
    for (int i = 0; i < 100; i++) {
      leader
          .submitClientRequestAsync(
              RaftClientRequest.newBuilder()
                  .setClientId(CLIENT)
                  .setServerId(leader.getId())
                  .setGroupId(id)
                  .setCallId(CALLS.incrementAndGet())
                  .setType(RaftClientRequest.writeRequestType())
                  .setMessage(Message.valueOf("m" + i))
                  .build())
          .join();
    }
  }

  private static void report(String step, RaftGroupId id, RaftServer... servers) throws Exception {
    StringBuilder line = new StringBuilder(step + ":");
    for (RaftServer server : servers) {
      RaftServer.Division d = server.getDivision(id);
      line.append(
          String.format(
              "  %s %s term=%d last=%d",
              server.getId(),
              d.getInfo().getCurrentRole(),
              d.getInfo().getCurrentTerm(),
              d.getRaftLog().getFlushIndex()));
    }
    System.out.println(line);
  }
}
