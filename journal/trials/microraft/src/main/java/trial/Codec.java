package trial;

import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.*;
import io.microraft.model.message.*;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/**
 * Binary form of MicroRaft's messages, for a fixed membership of three. Operations are byte arrays.
 */
final class Codec {
  record Peer(int id) implements RaftEndpoint {
    @Override
    public Object getId() {
      return id;
    }
  }

  static final List<RaftEndpoint> PEERS = List.of(new Peer(0), new Peer(1), new Peer(2));
  private static final RaftModelFactory MODEL = new DefaultRaftModelFactory();
  private static final RaftGroupMembersView MEMBERS =
      MODEL.createRaftGroupMembersViewBuilder().setMembers(PEERS).setVotingMembers(PEERS).build();

  static void encode(RaftMessage message, ByteBuf out) {
    out.writeInt((Integer) message.getGroupId()).writeInt(message.getTerm());
    switch (message) {
      case AppendEntriesRequest m -> {
        out.writeByte(0)
            .writeInt(m.getPreviousLogTerm())
            .writeLong(m.getPreviousLogIndex())
            .writeLong(m.getCommitIndex())
            .writeLong(m.getQuerySequenceNumber())
            .writeLong(m.getFlowControlSequenceNumber());
        for (LogEntry e : m.getLogEntries())
          writeBytes(out.writeLong(e.getIndex()).writeInt(e.getTerm()), e.getOperation());
      }
      case AppendEntriesSuccessResponse m ->
          out.writeByte(1)
              .writeLong(m.getLastLogIndex())
              .writeLong(m.getQuerySequenceNumber())
              .writeLong(m.getFlowControlSequenceNumber());
      case AppendEntriesFailureResponse m ->
          out.writeByte(2)
              .writeLong(m.getExpectedNextIndex())
              .writeLong(m.getQuerySequenceNumber())
              .writeLong(m.getFlowControlSequenceNumber());
      case PreVoteRequest m ->
          out.writeByte(3).writeInt(m.getLastLogTerm()).writeLong(m.getLastLogIndex());
      case PreVoteResponse m -> out.writeByte(4).writeBoolean(m.isGranted());
      case VoteRequest m ->
          out.writeByte(5)
              .writeInt(m.getLastLogTerm())
              .writeLong(m.getLastLogIndex())
              .writeBoolean(m.isSticky());
      case VoteResponse m -> out.writeByte(6).writeBoolean(m.isGranted());
      case InstallSnapshotRequest m -> {
        out.writeByte(7)
            .writeInt(m.getSnapshotTerm())
            .writeLong(m.getSnapshotIndex())
            .writeBoolean(m.isSenderLeader())
            .writeLong(m.getQuerySequenceNumber())
            .writeLong(m.getFlowControlSequenceNumber());
        if (m.getSnapshotChunk() != null) writeBytes(out, m.getSnapshotChunk().getOperation());
      }
      case InstallSnapshotResponse m ->
          out.writeByte(8)
              .writeLong(m.getSnapshotIndex())
              .writeLong(m.getQuerySequenceNumber())
              .writeLong(m.getFlowControlSequenceNumber());
      default -> throw new IllegalArgumentException(message.toString());
    }
  }

  static RaftMessage decode(RaftEndpoint from, ByteBuf in) {
    Integer log = in.readInt();
    int term = in.readInt();
    return switch (in.readByte()) {
      case 0 ->
          MODEL
              .createAppendEntriesRequestBuilder()
              .setGroupId(log)
              .setSender(from)
              .setTerm(term)
              .setPreviousLogTerm(in.readInt())
              .setPreviousLogIndex(in.readLong())
              .setCommitIndex(in.readLong())
              .setQuerySequenceNumber(in.readLong())
              .setFlowControlSequenceNumber(in.readLong())
              .setLogEntries(readEntries(in))
              .build();
      case 1 ->
          MODEL
              .createAppendEntriesSuccessResponseBuilder()
              .setGroupId(log)
              .setSender(from)
              .setTerm(term)
              .setLastLogIndex(in.readLong())
              .setQuerySequenceNumber(in.readLong())
              .setFlowControlSequenceNumber(in.readLong())
              .build();
      case 2 ->
          MODEL
              .createAppendEntriesFailureResponseBuilder()
              .setGroupId(log)
              .setSender(from)
              .setTerm(term)
              .setExpectedNextIndex(in.readLong())
              .setQuerySequenceNumber(in.readLong())
              .setFlowControlSequenceNumber(in.readLong())
              .build();
      case 3 ->
          MODEL
              .createPreVoteRequestBuilder()
              .setGroupId(log)
              .setSender(from)
              .setTerm(term)
              .setLastLogTerm(in.readInt())
              .setLastLogIndex(in.readLong())
              .build();
      case 4 ->
          MODEL
              .createPreVoteResponseBuilder()
              .setGroupId(log)
              .setSender(from)
              .setTerm(term)
              .setGranted(in.readBoolean())
              .build();
      case 5 ->
          MODEL
              .createVoteRequestBuilder()
              .setGroupId(log)
              .setSender(from)
              .setTerm(term)
              .setLastLogTerm(in.readInt())
              .setLastLogIndex(in.readLong())
              .setSticky(in.readBoolean())
              .build();
      case 6 ->
          MODEL
              .createVoteResponseBuilder()
              .setGroupId(log)
              .setSender(from)
              .setTerm(term)
              .setGranted(in.readBoolean())
              .build();
      case 7 -> readSnapshot(log, from, term, in);
      case 8 ->
          MODEL
              .createInstallSnapshotResponseBuilder()
              .setGroupId(log)
              .setSender(from)
              .setTerm(term)
              .setSnapshotIndex(in.readLong())
              .setQuerySequenceNumber(in.readLong())
              .setFlowControlSequenceNumber(in.readLong())
              .build();
      default -> throw new IllegalArgumentException("unknown message type");
    };
  }

  /** Snapshots here are always one chunk, served by the leader. */
  private static RaftMessage readSnapshot(Integer log, RaftEndpoint from, int term, ByteBuf in) {
    int snapshotTerm = in.readInt();
    long index = in.readLong();
    var builder =
        MODEL
            .createInstallSnapshotRequestBuilder()
            .setGroupId(log)
            .setSender(from)
            .setTerm(term)
            .setSnapshotTerm(snapshotTerm)
            .setSnapshotIndex(index)
            .setSenderLeader(in.readBoolean())
            .setQuerySequenceNumber(in.readLong())
            .setFlowControlSequenceNumber(in.readLong())
            .setTotalSnapshotChunkCount(1)
            .setSnapshottedMembers(List.of(from))
            .setGroupMembersView(MEMBERS);
    if (in.isReadable()) {
      builder.setSnapshotChunk(
          MODEL
              .createSnapshotChunkBuilder()
              .setTerm(snapshotTerm)
              .setIndex(index)
              .setSnapshotChunkCount(1)
              .setOperation(readBytes(in))
              .setGroupMembersView(MEMBERS)
              .build());
    }
    return builder.build();
  }

  private static List<LogEntry> readEntries(ByteBuf in) {
    List<LogEntry> entries = new ArrayList<>(2);
    while (in.isReadable()) {
      entries.add(
          MODEL
              .createLogEntryBuilder()
              .setIndex(in.readLong())
              .setTerm(in.readInt())
              .setOperation(readBytes(in))
              .build());
    }
    return entries;
  }

  private static void writeBytes(ByteBuf out, Object operation) {
    byte[] bytes = (byte[]) operation;
    out.writeInt(bytes.length).writeBytes(bytes);
  }

  private static byte[] readBytes(ByteBuf in) {
    byte[] bytes = new byte[in.readInt()];
    in.readBytes(bytes);
    return bytes;
  }
}
