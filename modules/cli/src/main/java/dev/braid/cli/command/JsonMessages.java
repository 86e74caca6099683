package dev.braid.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Unicode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Messages as lines of JSON. What {@code consume} writes, {@code produce} can read. Bytes are a
 * string if they are UTF-8, and otherwise {@code {"base64": "..."}}.
 */
final class JsonMessages {
  private static final String BASE64 = "base64";
  private static final JsonPointer VALUE = JsonPointer.compile("/value");
  private static final JsonPointer HEADERS = JsonPointer.compile("/headers");
  private static final Set<String> FIELDS =
      Set.of(
          "key",
          "sub_key",
          "headers",
          "value",
          "id",
          "lane",
          "offset",
          "time",
          "log_time",
          "state");

  private JsonMessages() {}

  static byte[] write(Delivery delivery) {
    return write(delivery, Optional.empty());
  }

  /** With what a group has done with it. */
  static byte[] write(Delivery delivery, Optional<String> state) {
    Message message = delivery.message();
    ObjectNode line = Json.MAPPER.createObjectNode();
    state.ifPresent(it -> line.put("state", it));
    line.put("id", delivery.id().toString());
    line.put("lane", delivery.lane()).put("offset", delivery.offset());
    line.put("time", Instant.ofEpochMilli(delivery.timeMillis()).toString());
    line.put("log_time", delivery.logTimeMillis());
    line.put("key", message.key()).put("sub_key", message.subKey());
    ObjectNode headers = line.putObject("headers");
    message.headers().forEach((name, value) -> putBytes(headers, name, value));
    putBytes(line, "value", message.value());
    return Json.line(line).getBytes(UTF_8);
  }

  /**
   * The key and sub-key serve if the line has none. A value that is not bytes is sent as it is
   * written.
   */
  static Message read(byte[] line, String key, String subKey) throws IOException {
    String text = decode(line);
    JsonNode fields;
    try {
      fields = Json.MAPPER.readTree(text);
    } catch (JacksonException e) {
      throw new IllegalArgumentException("it is not JSON: " + e.getOriginalMessage(), e);
    }
    require(fields.has("value"), "it is not an object with a \"value\"");
    fields
        .fieldNames()
        .forEachRemaining(
            name -> require(FIELDS.contains(name), "\"" + name + "\" is not a field of a message"));
    require(
        !fields.has("headers") || fields.get("headers").isObject(), "\"headers\" is not an object");
    Map<String, byte[]> headers = new LinkedHashMap<>();
    for (var header : fields.path("headers").properties()) {
      headers.put(
          header.getKey(), bytes(text, header.getValue(), HEADERS.appendProperty(header.getKey())));
    }
    return new Message(
        text(fields, "key", key),
        text(fields, "sub_key", subKey),
        headers,
        bytes(text, fields.get("value"), VALUE));
  }

  /** Whether it has only spaces. */
  static boolean isBlank(byte[] line) {
    return line.length == 0 || (line[0] != '{' && decode(line).isBlank());
  }

  private static String decode(byte[] line) {
    String text = new String(line, UTF_8);
    require(Arrays.equals(text.getBytes(UTF_8), line), "it is not UTF-8");
    return text;
  }

  private static void putBytes(ObjectNode object, String name, byte[] bytes) {
    try {
      object.put(name, UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString());
    } catch (CharacterCodingException binary) {
      object.putObject(name).put(BASE64, Base64.getEncoder().encodeToString(bytes));
    }
  }

  private static byte[] bytes(String line, JsonNode value, JsonPointer at) throws IOException {
    if (value.size() == 1 && value.path(BASE64).isTextual()) {
      return Base64.getDecoder().decode(value.get(BASE64).textValue());
    }
    String text = value.isTextual() ? value.textValue() : asWritten(line, at);
    return Unicode.require(text, "value").getBytes(UTF_8);
  }

  /** Writing the parsed value again would turn 0.00000010 into 1.0E-7. */
  private static String asWritten(String line, JsonPointer at) throws IOException {
    try (JsonParser parser = Json.MAPPER.createParser(line)) {
      JsonToken token;
      do {
        token = parser.nextToken();
      } while (token == JsonToken.FIELD_NAME
          || !parser.getParsingContext().pathAsPointer().equals(at));
      if (token.isScalarValue()) {
        return parser.getText();
      }
      long start = parser.currentTokenLocation().getCharOffset();
      return line.substring(
          (int) start, (int) parser.skipChildren().currentLocation().getCharOffset());
    }
  }

  private static String text(JsonNode fields, String name, String fallback) {
    JsonNode value = fields.get(name);
    if (value == null) {
      return fallback;
    }
    require(value.isTextual() || value.isIntegralNumber(), "\"" + name + "\" is not a string");
    return value.asText();
  }

  private static void require(boolean holds, String complaint) {
    if (!holds) {
      throw new IllegalArgumentException(complaint);
    }
  }
}
