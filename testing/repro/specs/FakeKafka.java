import java.io.*;
import java.net.*;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.*;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.*;
import org.apache.kafka.common.protocol.*;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.*;

/**
 * usage: PORT NEWEST-METADATA-VERSION. One broker, whose every topic has one partition. It prints
 * each value that it is sent. Kafka 2.4 to 2.7 serve Metadata up to version 9, and 2.8 up to 11.
 */
public class FakeKafka {
  static final Uuid TOPIC_ID = Uuid.randomUuid();
  static int port;
  static int metadataVersion;

  public static void main(String[] arguments) throws IOException {
    port = Integer.parseInt(arguments[0]);
    metadataVersion = Integer.parseInt(arguments[1]);
    var server = new ServerSocket(port, 50, InetAddress.getLoopbackAddress());
    System.out.println("listening");
    while (true) {
      Socket socket = server.accept();
      new Thread(() -> serve(socket)).start();
    }
  }

  static void serve(Socket socket) {
    try (socket) {
      var in = new DataInputStream(socket.getInputStream());
      while (true) {
        ByteBuffer frame = ByteBuffer.wrap(in.readNBytes(in.readInt()));
        RequestHeader header = RequestHeader.parse(frame);
        ApiMessage request = header.apiKey().messageType.newRequest();
        request.read(new ByteBufferAccessor(frame), header.apiVersion());
        ResponseHeader reply = header.toResponseHeader();
        ByteBuffer bytes =
            RequestUtils.serialize(
                reply.data(), reply.headerVersion(), answer(request), header.apiVersion());
        ByteBuffer out = ByteBuffer.allocate(4 + bytes.remaining()).putInt(bytes.remaining());
        socket.getOutputStream().write(out.put(bytes).array());
      }
    } catch (IOException gone) {
      // The client has hung up.
    }
  }

  static ApiMessage answer(ApiMessage request) {
    switch (request) {
      case ApiVersionsRequestData _ -> {
        var out = new ApiVersionsResponseData();
        Map.of(
                ApiKeys.API_VERSIONS,
                3,
                ApiKeys.METADATA,
                metadataVersion,
                ApiKeys.PRODUCE,
                8,
                ApiKeys.LIST_OFFSETS,
                5,
                ApiKeys.DESCRIBE_CONFIGS,
                3,
                ApiKeys.INIT_PRODUCER_ID,
                4)
            .forEach(
                (api, newest) ->
                    out.apiKeys()
                        .add(
                            new ApiVersionsResponseData.ApiVersion()
                                .setApiKey(api.id)
                                .setMaxVersion(newest.shortValue())));
        return out;
      }
      case MetadataRequestData it -> {
        var out = new MetadataResponseData().setClusterId("cluster-" + port).setControllerId(1);
        var broker = new MetadataResponseData.MetadataResponseBroker();
        out.brokers().add(broker.setNodeId(1).setHost("127.0.0.1").setPort(port));
        if (it.topics() != null) {
          for (var asked : it.topics()) {
            var partition = new MetadataResponseData.MetadataResponsePartition().setLeaderId(1);
            partition.setReplicaNodes(List.of(1)).setIsrNodes(List.of(1));
            var topic = new MetadataResponseData.MetadataResponseTopic().setName(asked.name());
            // Kafka's own encoder leaves the ID out before version 10.
            out.topics().add(topic.setTopicId(TOPIC_ID).setPartitions(List.of(partition)));
          }
        }
        return out;
      }
      case DescribeConfigsRequestData it -> {
        var asked = it.resources().getFirst();
        var policy = new DescribeConfigsResponseData.DescribeConfigsResourceResult();
        policy.setName("cleanup.policy").setValue("delete").setConfigSource((byte) 5);
        var result = new DescribeConfigsResponseData.DescribeConfigsResult();
        result.setResourceType(asked.resourceType()).setResourceName(asked.resourceName());
        return new DescribeConfigsResponseData()
            .setResults(List.of(result.setConfigs(List.of(policy))));
      }
      case ListOffsetsRequestData it -> {
        var end = new ListOffsetsResponseData.ListOffsetsPartitionResponse().setOffset(0);
        var topic = new ListOffsetsResponseData.ListOffsetsTopicResponse();
        topic.setName(it.topics().getFirst().name()).setPartitions(List.of(end));
        return new ListOffsetsResponseData().setTopics(List.of(topic));
      }
      case InitProducerIdRequestData _ -> {
        return new InitProducerIdResponseData().setProducerId(new Random().nextInt(1 << 30));
      }
      case ProduceRequestData it -> {
        var out = new ProduceResponseData();
        for (var topic : it.topicData()) {
          for (var record :
              ((MemoryRecords) topic.partitionData().getFirst().records()).records()) {
            System.out.println("value " + StandardCharsets.UTF_8.decode(record.value()));
          }
          var stored = new ProduceResponseData.TopicProduceResponse().setName(topic.name());
          stored.partitionResponses().add(new ProduceResponseData.PartitionProduceResponse());
          out.responses().add(stored);
        }
        return out;
      }
      default -> throw new IllegalArgumentException("not served: " + request);
    }
  }
}
