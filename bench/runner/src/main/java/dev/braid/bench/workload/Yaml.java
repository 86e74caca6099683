package dev.braid.bench.workload;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.yaml.YAMLAnchorReplayingFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A value of a YAML file that remembers its line, and which of its fields have been asked for. */
final class Yaml {
  private final String file;
  private final int line;
  private final String name;
  private final Set<String> asked = new LinkedHashSet<>();
  private final Map<String, Yaml> fields = new LinkedHashMap<>();
  private final List<Yaml> items = new ArrayList<>();
  private JsonToken kind = JsonToken.VALUE_NULL;
  private String text;
  private double number;

  private Yaml(String file, int line, String name) {
    this.file = file;
    this.line = line;
    this.name = name;
  }

  static Yaml parse(String file, String text) {
    try (JsonParser parser = new YAMLAnchorReplayingFactory().createParser(text)) {
      Yaml root = new Yaml(file, 1, "the file");
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw root.error("must be a mapping of fields");
      }
      root.read(parser);
      if (parser.nextToken() != null) {
        throw new Yaml(file, parser.currentTokenLocation().getLineNr(), "the file")
            .error("must be one document");
      }
      return root;
    } catch (JsonProcessingException e) {
      int line = e.getLocation() == null ? 1 : e.getLocation().getLineNr();
      throw new WorkloadException(file + ":" + line + ": not YAML: " + e.getOriginalMessage());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Yaml read(JsonParser parser) throws IOException {
    kind = parser.currentToken();
    text = parser.getText();
    number = kind.isNumeric() ? parser.getDoubleValue() : Double.NaN;
    while (kind == JsonToken.START_ARRAY && parser.nextToken() != JsonToken.END_ARRAY) {
      items.add(new Yaml(file, parser.currentTokenLocation().getLineNr(), name).read(parser));
    }
    while (kind == JsonToken.START_OBJECT && parser.nextToken() != JsonToken.END_OBJECT) {
      // Tools that speak YAML 1.1 read a bare `on` as true, and write it back that way.
      String field = parser.currentName().equalsIgnoreCase("true") ? "on" : parser.currentName();
      Yaml value = new Yaml(file, parser.currentTokenLocation().getLineNr(), "'" + field + "'");
      parser.nextToken();
      if (fields.put(field, value.read(parser)) != null) {
        throw value.error("is given twice");
      }
    }
    return this;
  }

  /** A field of this mapping. One that is left out is null, on the mapping's line. */
  Yaml get(String field) {
    if (isGiven() && !isMapping()) {
      throw error("must be a mapping");
    }
    asked.add(field);
    return fields.getOrDefault(field, new Yaml(file, line, "'" + field + "'"));
  }

  boolean isGiven() {
    return kind != JsonToken.VALUE_NULL;
  }

  boolean isMapping() {
    return kind == JsonToken.START_OBJECT;
  }

  Yaml required() {
    if (!isGiven()) {
      throw error("is missing");
    }
    return this;
  }

  Set<String> fieldNames() {
    if (isGiven() && !isMapping()) {
      throw error("must be a mapping");
    }
    return fields.keySet();
  }

  List<Yaml> list() {
    if (isGiven() && kind != JsonToken.START_ARRAY) {
      throw error("must be a list");
    }
    return items;
  }

  String text() {
    if (!required().kind.isScalarValue() || text.isBlank()) {
      throw error("must be a word");
    }
    return text;
  }

  /** False if it is left out. */
  boolean isTrue() {
    if (isGiven() && !kind.isBoolean()) {
      throw error("must be true or false");
    }
    return kind == JsonToken.VALUE_TRUE;
  }

  /** Any number from 0 up. */
  double number() {
    if (!Double.isFinite(required().number) || number < 0) {
      throw error("must be a number, 0 or more");
    }
    return number;
  }

  double numberOrZero() {
    return isGiven() ? number() : 0;
  }

  Double numberOrNull() {
    return isGiven() ? number() : null;
  }

  int integer(int least, int most) {
    if (required().number != Math.rint(number) || number < least || number > most) {
      throw error("must be a whole number from " + least + " to " + most);
    }
    return (int) number;
  }

  long wholeNumber() {
    try {
      return Long.parseLong(text());
    } catch (NumberFormatException e) {
      throw error("must be a whole number");
    }
  }

  /** Fails on the first field, at any depth, that nobody has asked for. */
  void rejectUnknownFields() {
    fields.forEach(
        (field, value) -> {
          if (!asked.contains(field)) {
            throw value.error("is not a field here; the fields are " + String.join(", ", asked));
          }
          value.rejectUnknownFields();
        });
    items.forEach(Yaml::rejectUnknownFields);
  }

  WorkloadException error(String problem) {
    return new WorkloadException(file + ":" + line + ": " + name + " " + problem);
  }
}
