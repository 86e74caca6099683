package dev.braid.gateway.kafka;

import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Readable;

/** Version 1 of OffsetCommit, which Sarama sends and Kafka's library no longer reads. */
final class OldCommits {
  /** The next version's response has the same bytes. */
  static final short ANSWERED_AS = 2;

  private OldCommits() {}

  static boolean isOne(ApiKeys api, short version) {
    return api == ApiKeys.OFFSET_COMMIT && version == 1;
  }

  static void read(Readable in, OffsetCommitRequestData request) {
    request.setGroupId(text(in)).setGenerationIdOrMemberEpoch(in.readInt()).setMemberId(text(in));
    for (int topics = in.readInt(); topics > 0; topics--) {
      var topic = new OffsetCommitRequestTopic().setName(text(in));
      for (int partitions = in.readInt(); partitions > 0; partitions--) {
        var partition = new OffsetCommitRequestPartition();
        partition.setPartitionIndex(in.readInt()).setCommittedOffset(in.readLong());
        in.readLong(); // The time of the commit.
        topic.partitions().add(partition.setCommittedMetadata(text(in)));
      }
      request.topics().add(topic);
    }
  }

  private static String text(Readable in) {
    return in.readString(Math.max(0, in.readShort()));
  }
}
