package dev.braid.system;

import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Request;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Makes a request of any of the protocol's kinds, about one lane. Components go by their names. */
final class Requests {
  static final String SECRET = "secret";
  static final String GROUP = "ledger";

  private static final long CLIENT = Identities.idOf(SECRET);

  private final Map<String, Long> numbers;
  private final Map<String, String> names;
  private final LaneInfo lane;

  /** How many items each outermost list has, and for each, 250 bytes of anything else. */
  private int size;

  private boolean isInList;

  Requests(String topic, int group, LaneInfo lane) {
    this.lane = lane;
    this.names =
        Map.of("topic", topic, "group", GROUP, "deadLetterTopic", "own-dead", "secret", SECRET);
    this.numbers =
        Map.of(
            "topic",
            (long) lane.topic(),
            "group",
            (long) group,
            "log",
            (long) lane.log(),
            "lane",
            lane.id(),
            "others",
            lane.id(),
            "worker",
            CLIENT,
            "groupFirstId",
            0L,
            "offset",
            0L,
            "from",
            0L,
            "creditBytes",
            1L << 20);
  }

  static Stream<Class<?>> kindsOf(Class<?> type) {
    return type.isRecord()
        ? Stream.of(type)
        : Stream.of(type.getPermittedSubclasses()).flatMap(Requests::kindsOf).distinct();
  }

  Request smallest(Class<?> kind) {
    return of(kind, 1);
  }

  Request largest(Class<?> kind) {
    return IntStream.iterate(Limits.LIST_ITEMS, it -> it / 2)
        .mapToObj(it -> of(kind, it))
        .filter(it -> Request.CODEC.encode(it, Format.CURRENT).length < Limits.RECORD_BYTES)
        .findFirst()
        .orElseThrow();
  }

  private Request of(Class<?> kind, int wanted) {
    size = wanted;
    Object made = valueOf(kind, "");
    return made instanceof Operation it ? new Request.Call(1, it) : (Request) made;
  }

  private Object valueOf(Type type, String name) {
    if (type instanceof ParameterizedType generic && generic.getRawType() == Optional.class) {
      return Optional.empty();
    } else if (type instanceof ParameterizedType list) {
      boolean isInner = isInList;
      isInList = true;
      Object item = valueOf(list.getActualTypeArguments()[0], name);
      isInList = isInner;
      return Collections.nCopies(isInner ? 1 : size, item);
    }
    Class<?> raw = (Class<?>) type;
    long number = numbers.getOrDefault(name, 2L);
    return switch (raw.getSimpleName()) {
      case "int", "Integer" -> Integer.valueOf((int) number);
      case "long", "Long" -> Long.valueOf(number);
      case "double" -> Double.valueOf(0);
      case "boolean" -> Boolean.valueOf(name.equals("taking"));
      case "String" -> names.getOrDefault(name, "x".repeat(Math.min(size, Limits.KEY_BYTES)));
      case "byte[]" -> record();
      case "ByteSlice" ->
          ByteSlice.of(name.equals("request") ? Request.CODEC.encode(append()) : record());
      case "Appends" -> append();
      case "Range" -> lane.range();
      case "TopicSettings" -> TopicSettings.DEFAULT;
      case "GroupSettings" -> GroupSettings.DEFAULT;
      default ->
          raw.isEnum()
              ? raw.getEnumConstants()[0]
              : recordOf(kindsOf(raw).findFirst().orElseThrow());
    };
  }

  private Object recordOf(Class<?> type) {
    List<RecordComponent> parts = List.of(type.getRecordComponents());
    try {
      return type.getConstructor(
              parts.stream().map(RecordComponent::getType).toArray(Class<?>[]::new))
          .newInstance(
              parts.stream().map(it -> valueOf(it.getGenericType(), it.getName())).toArray());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("give " + type + " components that it takes", e);
    }
  }

  private Request append() {
    return Request.Appends.of(
        lane.topic(), lane.id(), 0, 0, 0, System.currentTimeMillis(), 0, true, record());
  }

  private byte[] record() {
    byte[] value = new byte[isInList ? 200 : 250 * size];
    return Records.encode(new MessageId(CLIENT, 1), Message.of("key", "", value));
  }
}
