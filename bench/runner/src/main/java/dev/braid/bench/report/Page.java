package dev.braid.bench.report;

import dev.braid.bench.check.KeyClass;
import dev.braid.bench.history.Lineage;
import dev.braid.bench.history.Noise;
import dev.braid.bench.history.Time;
import dev.braid.bench.history.Timeline;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A report as one HTML page that needs nothing else: rate, latency, lanes and faults over time. */
public final class Page {
  private static final int LEFT = 70;
  private static final int WIDTH = 860;
  private static final int HEIGHT = 170;
  private static final Map<KeyClass, String> COLOURS =
      Map.of(
          KeyClass.HOT,
          "#d55e00",
          KeyClass.LANE_MATES,
          "#0072b2",
          KeyClass.LARGEST,
          "#56b4e9",
          KeyClass.NEW_NEIGHBOURS,
          "#009e73",
          KeyClass.OTHERS,
          "#cc79a7",
          KeyClass.EXCUSED,
          "#999");

  private record Line(String name, String colour, Map<? extends Number, Double> points) {}

  /** A vertical axis: its marks, and the share of the height that a value stands at. */
  private record Axis(List<Double> marks, UnaryOperator<Double> share) {
    static final Axis MILLIS =
        new Axis(
            List.of(1.0, 10.0, 50.0, 1e3, 1e4, 1e5),
            value -> Math.log10(2 * value) / Math.log10(2e5));

    static Axis reaching(Collection<Double> values) {
      double most = Math.max(4, values.stream().mapToDouble(value -> value).max().orElse(0));
      double unit = Math.pow(10, Math.floor(Math.log10(most / 4)));
      double step = Math.ceil(most / 4 / unit) * unit;
      return new Axis(List.of(0.0, step, 2 * step, 3 * step, 4 * step), value -> value / step / 4);
    }
  }

  private final Report report;
  private final double seconds;
  private final StringBuilder html = new StringBuilder();

  private Page(Report report) {
    this.report = report;
    this.seconds = report.timeline().workload().durationSeconds();
  }

  public static String of(Report report) {
    return new Page(report).render();
  }

  private String render() {
    add(
        """
        <!doctype html><meta charset="utf-8"><title>%1$s</title>
        <style>body{font:15px system-ui,sans-serif;max-width:960px;margin:2em auto;color:#222}
        h2{font-size:1em;margin:1.5em 0 0}h2 span{font-weight:400;margin-left:1em}pre{font-size:13px;overflow:auto}
        text{font-size:11px;fill:#666}polyline{fill:none;stroke-width:1.6}line{stroke:#e4e4e4}rect{fill:#e00;opacity:.14}</style>
        <h1>%1$s</h1><p>%2$s. Seconds from the end of the warm-up; faults are shaded.</p>
        """,
        escape(report.timeline().workload().name() + " on " + report.timeline().target()),
        escape(Summary.verdict(report)));
    Map<Integer, Double> sent = report.windows().sentBySecond();
    chart("Messages a second", Axis.reaching(sent.values()), List.of(new Line("", "#222", sent)));
    for (boolean delivery : List.of(true, false)) {
      chart(
          (delivery ? "Delivery" : "Acknowledgement") + " p99, ms",
          Axis.MILLIS,
          Stream.of(KeyClass.values())
              .map(
                  keyClass ->
                      new Line(
                          keyClass.field(),
                          COLOURS.get(keyClass),
                          report.windows().p99BySecond(keyClass, delivery)))
              .filter(line -> !line.points().isEmpty())
              .toList());
    }
    chart(
        "Noise beside the run",
        Axis.MILLIS,
        List.of(
            noise("scheduling delay, ms", "#0072b2", Noise::schedulingMillis),
            noise("fsync, ms", "#d55e00", Noise::fsyncMillis),
            noise("echo, ms", "#009e73", Noise::echoMillis),
            noise("stolen CPU, %", "#cc79a7", second -> 100 * second.stolenShare())));
    Map<Double, Double> lanes = lanes();
    chart("Open lanes", Axis.reaching(lanes.values()), List.of(new Line("", "#222", lanes)));
    add("<h2>Figures</h2><pre>%s</pre><h2>Faults and seals</h2><pre>", escape(Summary.of(report)));
    Stream.concat(
            report.timeline().strikes().stream()
                .map(strike -> Map.entry(strike.at(), strike.what())),
            report.seals().stream()
                .map(
                    seal ->
                        Map.entry(
                            seal.at(),
                            seal.parents() + " became " + seal.children() + ": " + seal.reason())))
        .sorted(Map.Entry.comparingByKey())
        .forEach(
            event -> add("%9.2f s  %s\n", Time.seconds(event.getKey()), escape(event.getValue())));
    return html.append("</pre>\n").toString();
  }

  private Line noise(String name, String colour, ToDoubleFunction<Noise> figure) {
    Map<Integer, Double> points = new TreeMap<>();
    report.timeline().noise().forEach(it -> points.put(it.second(), figure.applyAsDouble(it)));
    return new Line(name, colour, points);
  }

  /** A staircase, with two points for each step. */
  private Map<Double, Double> lanes() {
    List<Integer> open = report.openLanes();
    List<Lineage.Seal> seals = report.seals();
    Map<Double, Double> points = new TreeMap<>();
    for (int i = 0; i < open.size(); i++) {
      points.put(i == 0 ? -1e6 : Time.seconds(seals.get(i - 1).at()) + 1e-4, (double) open.get(i));
      points.put(i == seals.size() ? 1e6 : Time.seconds(seals.get(i).at()), (double) open.get(i));
    }
    return points;
  }

  private void chart(String title, Axis axis, List<Line> lines) {
    add("<h2>%s", title);
    lines.forEach(line -> add("<span style='color:%s'>%s</span>", line.colour(), line.name()));
    add("</h2><svg viewBox='0 -10 %d %d'>", LEFT + WIDTH + 20, HEIGHT + 32);
    for (double mark : axis.marks()) {
      add(
          "<line x1='%d' x2='%d' y1='%.1f' y2='%3$.1f'/><text x='%4$d' y='%3$.1f' dy='4'"
              + " text-anchor='end'>%5$,.0f</text>",
          LEFT, LEFT + WIDTH, y(axis, mark), LEFT - 8, mark);
    }
    for (double at = 0, step = Math.ceil(seconds / 60) * 5; at <= seconds; at += step) {
      add("<text x='%.1f' y='%d' text-anchor='middle'>%.0f</text>", x(at), HEIGHT + 16, at);
    }
    for (Timeline.Strike strike : report.timeline().strikes()) {
      double from = x(Time.seconds(strike.at()));
      add(
          "<rect x='%.1f' width='%.1f' height='%d'><title>%s</title></rect>",
          from,
          Math.max(1, x(Time.seconds(strike.undoneAt())) - from),
          HEIGHT,
          escape(strike.what()));
    }
    for (Line line : lines) {
      add("<polyline stroke='%s' points='", line.colour());
      line.points().forEach((at, value) -> add("%.1f,%.1f ", x(at.doubleValue()), y(axis, value)));
      add("'/>");
    }
    add("</svg>\n");
  }

  private double x(double at) {
    return LEFT + WIDTH * Math.clamp(at / seconds, 0, 1);
  }

  private static double y(Axis axis, double value) {
    return HEIGHT * (1 - Math.clamp(axis.share().apply(value), 0, 1));
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void add(String format, Object... values) {
    html.append(String.format(Locale.ROOT, format, values));
  }

  private static String escape(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;");
  }
}
