package dev.braid.gateway.kafka;

import static java.util.Map.entry;

import dev.braid.gateway.Caller;
import dev.braid.gateway.MemoryAccount;
import java.util.EnumMap;
import java.util.Map;
import org.apache.kafka.common.protocol.ApiKeys;

/** How the two ports differ. */
@SuppressWarnings("ImmutableEnumChecker") // Nothing changes the maps.
enum Side {
  PRODUCERS(
      KafkaPort.SETTING,
      "producer",
      4_096,
      Map.of(
          ApiKeys.INIT_PRODUCER_ID, new Versions(0, 0, 4),
          ApiKeys.FETCH, new Versions(4, 4, 10))),

  /** A fetch has five fields for each partition. */
  CONSUMERS(
      ConsumerPort.SETTING,
      "worker",
      32_768,
      Map.ofEntries(
          entry(ApiKeys.FETCH, new Versions(4, 4, 12)),
          entry(ApiKeys.LIST_OFFSETS, new Versions(1, 1, 6)),
          entry(ApiKeys.OFFSET_COMMIT, new Versions(1, 1, 9)),
          entry(ApiKeys.OFFSET_FETCH, new Versions(1, 1, 9)),
          entry(ApiKeys.JOIN_GROUP, new Versions(0, 0, 5)),
          entry(ApiKeys.SYNC_GROUP, new Versions(0, 0, 3)),
          entry(ApiKeys.HEARTBEAT, new Versions(0, 0, 3)),
          entry(ApiKeys.LEAVE_GROUP, new Versions(0, 0, 2)),
          entry(ApiKeys.CONSUMER_GROUP_HEARTBEAT, new Versions(0, 0, 1)),
          entry(ApiKeys.CONSUMER_GROUP_DESCRIBE, new Versions(0, 0, 0)),
          entry(ApiKeys.DESCRIBE_GROUPS, new Versions(0, 0, 5)),
          entry(ApiKeys.LIST_GROUPS, new Versions(0, 0, 5)),
          // It is only refused. If it were not offered, a client might wait in silence.
          entry(ApiKeys.SHARE_GROUP_HEARTBEAT, new Versions(1, 1, 1))));

  /** librdkafka infers record formats and codecs from versions that it never sends. */
  record Versions(int oldestAdvertised, int oldest, int newest) {}

  final String setting;

  /** Of its clients, in the metrics. */
  final String role;

  /** Of a request. */
  final int maxFields;

  final Map<ApiKeys, Versions> versions =
      new EnumMap<>(
          Map.of(
              ApiKeys.API_VERSIONS, new Versions(0, 0, 5),
              ApiKeys.METADATA, new Versions(0, 0, 12),
              ApiKeys.PRODUCE, new Versions(0, 3, 9),
              ApiKeys.SASL_HANDSHAKE, new Versions(0, 1, 1),
              ApiKeys.SASL_AUTHENTICATE, new Versions(0, 0, 2),
              ApiKeys.FIND_COORDINATOR, new Versions(0, 0, 4)));

  Side(String setting, String role, int maxFields, Map<ApiKeys, Versions> own) {
    this.setting = setting;
    this.role = role;
    this.maxFields = maxFields;
    versions.putAll(own);
  }

  KafkaSession newSession(KafkaConnection connection, PortThread thread) {
    return this == PRODUCERS
        ? new ProducerSession(connection, thread)
        : new ConsumerSession(connection, thread);
  }

  MemoryAccount memoryOf(Caller caller) {
    return this == PRODUCERS ? caller.producerMemory() : caller.workerMemory();
  }
}
