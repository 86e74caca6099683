package dev.braid.gateway.kafka;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/** A decoded request. Its records are still packed, and share the frame's bytes. */
record KafkaRequest(RequestHeader header, ApiMessage body) {
  /** librdkafka infers record formats and codecs from versions that it never sends. */
  private record Versions(int oldestAdvertised, int oldest, int newest) {}

  private static final Map<ApiKeys, Versions> VERSIONS =
      new EnumMap<>(
          Map.of(
              ApiKeys.API_VERSIONS, new Versions(0, 0, 5),
              ApiKeys.METADATA, new Versions(0, 0, 12),
              ApiKeys.INIT_PRODUCER_ID, new Versions(0, 0, 4),
              ApiKeys.PRODUCE, new Versions(0, 3, 9),
              ApiKeys.SASL_HANDSHAKE, new Versions(0, 1, 1),
              ApiKeys.SASL_AUTHENTICATE, new Versions(0, 0, 2),
              ApiKeys.FIND_COORDINATOR, new Versions(0, 0, 4),
              ApiKeys.FETCH, new Versions(4, 4, 10)));

  /** Empty if it is malformed, has too many fields, or is of a kind that is not served. */
  static Optional<KafkaRequest> parse(ByteBuffer frame) {
    try {
      RequestHeader header = RequestHeader.parse(frame);
      Versions versions = VERSIONS.get(header.apiKey());
      ApiMessage body = header.apiKey().messageType.newRequest();
      if (versions != null
          && header.apiVersion() >= versions.oldest
          && header.apiVersion() <= versions.newest) {
        body.read(new BoundedReader(frame), header.apiVersion());
      } else if (header.apiKey() != ApiKeys.API_VERSIONS) {
        return Optional.empty();
      }
      return Optional.of(new KafkaRequest(header, body));
    } catch (RuntimeException malformed) {
      return Optional.empty();
    }
  }

  /** A client that is newer than this port is told the versions in the oldest format. */
  ByteBuffer versionsResponse() {
    ApiVersionsResponseData response = new ApiVersionsResponseData();
    VERSIONS.forEach(
        (api, versions) ->
            response
                .apiKeys()
                .add(
                    new ApiVersion()
                        .setApiKey(api.id)
                        .setMinVersion((short) versions.oldestAdvertised)
                        .setMaxVersion((short) versions.newest)));
    short version = header.apiVersion();
    return version >= 0 && version <= requireNonNull(VERSIONS.get(ApiKeys.API_VERSIONS)).newest
        ? encode(header, response, version)
        : encode(header, response.setErrorCode(Errors.UNSUPPORTED_VERSION.code()), (short) 0);
  }

  static ByteBuffer encode(RequestHeader request, ApiMessage response) {
    return encode(request, response, request.apiVersion());
  }

  private static ByteBuffer encode(RequestHeader request, ApiMessage response, short version) {
    ResponseHeader header = request.toResponseHeader();
    return RequestUtils.serialize(header.data(), header.headerVersion(), response, version);
  }

  /**
   * Two bytes can decode to a hundred of heap, so the number of fields is limited too. Every
   * element of an array has at least one of the kinds that are counted.
   */
  private static final class BoundedReader extends ByteBufferAccessor {
    private static final int MAX_FIELDS = 4_096;

    private int fields;

    BoundedReader(ByteBuffer frame) {
      super(frame);
    }

    @Override
    public short readShort() {
      count();
      return super.readShort();
    }

    @Override
    public int readInt() {
      count();
      return super.readInt();
    }

    @Override
    public int readUnsignedVarint() {
      count();
      return super.readUnsignedVarint();
    }

    private void count() {
      if (++fields > MAX_FIELDS) {
        throw new IllegalArgumentException("a request may have " + MAX_FIELDS + " fields");
      }
    }
  }
}
