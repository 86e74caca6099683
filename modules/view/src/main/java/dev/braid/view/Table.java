package dev.braid.view;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Columns of text, each as wide as its widest cell. */
final class Table<T> {
  private final List<T> rows;
  private final List<List<String>> columns = new ArrayList<>();

  Table(List<T> rows) {
    this.rows = rows;
  }

  Table<T> left(String title, Function<T, Object> cell) {
    return column(title, cell, "-");
  }

  Table<T> right(String title, Function<T, Object> cell) {
    return column(title, cell, "");
  }

  private Table<T> column(String title, Function<T, Object> cell, String alignment) {
    List<String> cells = new ArrayList<>(List.of(title));
    rows.forEach(row -> cells.add(text(cell.apply(row))));
    int width = cells.stream().mapToInt(String::length).max().orElseThrow();
    cells.replaceAll(("%" + alignment + width + "s")::formatted);
    columns.add(cells);
    return this;
  }

  /** Keys and names come from clients, and must not be able to steer the terminal. */
  private static String text(Object cell) {
    String text =
        switch (cell) {
          case null -> "-";
          case Collection<?> items when items.isEmpty() -> "-";
          case Collection<?> items ->
              items.stream().map(String::valueOf).collect(Collectors.joining(","));
          default -> cell.toString();
        };
    return printable(text);
  }

  /** Keys and errors come from clients, and must not control a terminal. */
  static String printable(String text) {
    return text.replaceAll("\\p{Cc}", "?");
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    for (int i = 0; i <= rows.size(); i++) {
      int row = i;
      String line = columns.stream().map(cells -> cells.get(row)).collect(Collectors.joining("  "));
      text.append(line.stripTrailing()).append('\n');
    }
    return text.toString();
  }
}
