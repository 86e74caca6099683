package dev.braid.gateway.grpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.grpc.MethodDescriptor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/**
 * Parses one type of request. Left to gRPC, a malformed one would end its stream with a status that
 * clients retry, and a megabyte of empty fields would become tens of megabytes of objects.
 */
record Requests<Q>(Descriptor type, Parser<Q> parser) {
  private static final int MOST_FIELDS = 32_768;
  private static final int LEAST_FIELD_BYTES = 2;

  /** Leaves a request as it came. */
  static final MethodDescriptor.Marshaller<byte[]> UNPARSED =
      new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(byte[] request) {
          return new ByteArrayInputStream(request);
        }

        @Override
        public byte[] parse(InputStream whole) {
          try {
            byte[] request = new byte[whole.available()];
            whole.readNBytes(request, 0, request.length);
            return request;
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        }
      };

  /** The result shares the array. Throws {@link IllegalArgumentException} if it is unfit. */
  Q parse(byte[] request) {
    try {
      if (request.length > MOST_FIELDS * LEAST_FIELD_BYTES
          && countFields(CodedInputStream.newInstance(request), type) > MOST_FIELDS) {
        throw new IllegalArgumentException("a request has at most 32,768 fields");
      }
      CodedInputStream in = UnsafeByteOperations.unsafeWrap(request).newCodedInput();
      in.enableAliasing(true);
      Q parsed = parser.parseFrom(in);
      in.checkLastTagWas(0);
      return parsed;
    } catch (IOException e) {
      throw new IllegalArgumentException("not a " + type.getName() + ": " + e.getMessage(), e);
    }
  }

  private static int countFields(CodedInputStream in, Descriptor message) throws IOException {
    int count = 0;
    for (int tag = in.readTag(); tag != 0; tag = in.readTag(), count++) {
      FieldDescriptor field = message.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      int wireType = WireFormat.getTagWireType(tag);
      if (wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED
          && field != null
          && field.getType() == FieldDescriptor.Type.MESSAGE) {
        int outerLimit = in.pushLimit(in.readRawVarint32());
        count += countFields(in, field.getMessageType());
        in.popLimit(outerLimit);
      } else if (wireType == WireFormat.WIRETYPE_START_GROUP || !in.skipField(tag)) {
        throw new IOException("proto3 has no groups");
      }
    }
    return count;
  }
}
