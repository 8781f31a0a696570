package app.dunhollow.db.rig.checker;

import app.dunhollow.db.rig.checker.Timeline.Point;
import app.dunhollow.db.rig.report.Distribution;
import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.DoubleUnaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/** Draws faults, write latency, join time and convergence time over one time axis, as SVG. */
final class TimelinePlot {
  private static final int LEFT = 150;
  private static final int PLOT_WIDTH = 1_000;
  private static final int PANEL_HEIGHT = 130;
  private static final int TITLE_HEIGHT = 36;
  private static final int LANE_HEIGHT = 15;
  private static final int BUCKET_COUNT = 400;
  private static final String BLUE = "#1f77b4";
  private static final String ORANGE = "#e08214";
  private static final String RED = "#d62728";
  private static final String GRID = "#e4e4e4";

  private final XMLStreamWriter svg;
  private final long durationMicros;

  /** The lower edge of what has been drawn. */
  private int bottom;

  private TimelinePlot(XMLStreamWriter svg, long durationMicros) {
    this.svg = svg;
    this.durationMicros = durationMicros;
  }

  static void writeSvg(History history, Timeline timeline, List<Violation> violations, Path file)
      throws IOException {
    long durationMicros =
        history
            .streamEvents(Event.Read.class)
            .mapToLong(read -> read.call().endMicros())
            .max()
            .orElse(1);
    try (Writer writer = Files.newBufferedWriter(file)) {
      XMLStreamWriter svg = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(writer);
      new TimelinePlot(svg, durationMicros).drawDocument(history, timeline, violations);
      svg.close();
    } catch (XMLStreamException e) {
      throw new IOException("Cannot write " + file, e);
    }
  }

  private void drawDocument(History history, Timeline timeline, List<Violation> violations)
      throws XMLStreamException {
    Map<String, List<Event.Fault>> faultsByKind =
        history
            .streamEvents(Event.Fault.class)
            .collect(Collectors.groupingBy(Event.Fault::kind, TreeMap::new, Collectors.toList()));
    int width = LEFT + PLOT_WIDTH + 30;
    int height = (faultsByKind.size() + 1) * LANE_HEIGHT + 3 * PANEL_HEIGHT + 5 * TITLE_HEIGHT;
    svg.writeStartElement("svg");
    svg.writeDefaultNamespace("http://www.w3.org/2000/svg");
    writeAttributes("width", width, "height", height, "font-family", "sans-serif", "font-size", 12);
    drawRectangle(0, 0, width, height, "white");
    drawFaults(faultsByKind, violations);

    DoubleUnaryOperator toY =
        drawPanel(
            "Write latency (s): median in blue, maximum in orange",
            Math::log,
            0.001,
            0.01,
            0.1,
            1,
            10,
            100);
    drawPoints(summarizeBuckets(timeline.writes(), Distribution::max), toY, 1.5, ORANGE);
    drawPoints(summarizeBuckets(timeline.writes(), Distribution::p50), toY, 1.5, BLUE);
    toY =
        drawPanel("Join to first acknowledgement (s), faults included", Math::log, 0.1, 1, 10, 100);
    drawPoints(timeline.joins(), toY, 2, BLUE);
    toY = drawPanel("Heal to convergence (s): limit in red", seconds -> seconds, 0, 5, 10, 15);
    drawRectangle(
        LEFT, toY.applyAsDouble(HistoryChecker.CONVERGENCE_MICROS / 1e6), PLOT_WIDTH, 1, RED);
    drawPoints(timeline.heals(), toY, 3, BLUE);
    for (int tick = 0; tick <= 10; tick++) {
      long timeMicros = durationMicros * tick / 10;
      drawText(getX(timeMicros), bottom + 20, "middle", timeMicros / 1_000_000 + " s");
    }
    svg.writeEndElement();
  }

  private void drawFaults(Map<String, List<Event.Fault>> faultsByKind, List<Violation> violations)
      throws XMLStreamException {
    drawTitle("Faults");
    for (Map.Entry<String, List<Event.Fault>> lane : faultsByKind.entrySet()) {
      drawLane(lane.getKey().toLowerCase(Locale.ROOT).replace('_', ' '));
      for (Event.Fault fault : lane.getValue()) {
        drawInterval(fault.startMicros(), fault.endMicros(), "#777777");
      }
    }
    drawLane("violations: " + violations.size());
    for (Violation violation : violations) {
      drawInterval(violation.timeMicros(), violation.timeMicros(), RED);
    }
  }

  private void drawLane(String label) throws XMLStreamException {
    bottom += LANE_HEIGHT;
    drawText(LEFT - 8, bottom - 3, "end", label);
    drawRectangle(LEFT, bottom, PLOT_WIDTH, 1, GRID);
  }

  private void drawInterval(long startMicros, long endMicros, String color)
      throws XMLStreamException {
    double width = Math.max(2, getX(endMicros) - getX(startMicros));
    drawRectangle(getX(startMicros), bottom - LANE_HEIGHT + 3, width, LANE_HEIGHT - 5, color);
  }

  /** Returns the panel's mapping from a value, clamped to the range of {@code ticks}, to y. */
  private DoubleUnaryOperator drawPanel(String title, DoubleUnaryOperator scale, double... ticks)
      throws XMLStreamException {
    drawTitle(title);
    bottom += PANEL_HEIGHT;
    int baseline = bottom;
    double low = scale.applyAsDouble(ticks[0]);
    double range = scale.applyAsDouble(ticks[ticks.length - 1]) - low;
    DoubleUnaryOperator toY =
        value ->
            baseline
                - PANEL_HEIGHT
                    * Math.max(0, Math.min(1, (scale.applyAsDouble(value) - low) / range));
    for (double tick : ticks) {
      drawRectangle(LEFT, toY.applyAsDouble(tick), PLOT_WIDTH, 1, GRID);
      drawText(
          LEFT - 8,
          toY.applyAsDouble(tick) + 4,
          "end",
          BigDecimal.valueOf(tick).stripTrailingZeros().toPlainString());
    }
    return toY;
  }

  private List<Point> summarizeBuckets(
      List<Point> points, ToDoubleFunction<Distribution> statistic) {
    Map<Long, List<Point>> buckets =
        points.stream()
            .collect(
                Collectors.groupingBy(point -> point.timeMicros() * BUCKET_COUNT / durationMicros));
    return buckets.values().stream()
        .map(
            bucket ->
                new Point(
                    bucket.get(0).timeMicros(),
                    statistic.applyAsDouble(Distribution.of(bucket, Point::seconds))))
        .toList();
  }

  private void drawPoints(List<Point> points, DoubleUnaryOperator toY, double radius, String color)
      throws XMLStreamException {
    for (Point point : points) {
      svg.writeEmptyElement("circle");
      writeAttributes(
          "cx",
          getX(point.timeMicros()),
          "cy",
          toY.applyAsDouble(point.seconds()),
          "r",
          radius,
          "fill",
          color);
    }
  }

  private void drawTitle(String title) throws XMLStreamException {
    bottom += TITLE_HEIGHT;
    drawText(LEFT, bottom - 9, "start", title);
  }

  private void drawRectangle(double x, double y, double width, double height, String color)
      throws XMLStreamException {
    svg.writeEmptyElement("rect");
    writeAttributes("x", x, "y", y, "width", width, "height", height, "fill", color);
  }

  private void drawText(double x, double y, String anchor, String text) throws XMLStreamException {
    svg.writeStartElement("text");
    writeAttributes("x", x, "y", y, "text-anchor", anchor);
    svg.writeCharacters(text);
    svg.writeEndElement();
  }

  private void writeAttributes(Object... namesAndValues) throws XMLStreamException {
    for (int index = 0; index < namesAndValues.length; index += 2) {
      Object value = namesAndValues[index + 1];
      svg.writeAttribute(
          namesAndValues[index].toString(),
          value instanceof Double number
              ? String.format(Locale.ROOT, "%.1f", number)
              : value.toString());
    }
  }

  private double getX(long timeMicros) {
    return LEFT + (double) timeMicros * PLOT_WIDTH / durationMicros;
  }
}
