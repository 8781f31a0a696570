package app.dunhollow.db.rig.checker;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** A history on disk: JSON lines compressed with zstd, of which the first holds the version. */
public final class HistoryFile implements AutoCloseable {
  private static final int VERSION = 1;
  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .registerSubtypes(Event.class.getPermittedSubclasses())
          .build();

  private record Header(int version) {}

  private final OutputStream output;

  /** Creates or replaces {@code file}. */
  public HistoryFile(Path file) throws IOException {
    output = new ZstdOutputStream(Files.newOutputStream(file));
    appendLine(new Header(VERSION));
  }

  /** Thread-safe. */
  public void appendEvent(Event event) {
    appendLine(event);
  }

  @Override
  public void close() throws IOException {
    output.close();
  }

  static List<Event> readEvents(Path file) throws IOException {
    try (InputStream input = new ZstdInputStream(Files.newInputStream(file));
        var parser = JSON.createParser(input)) {
      int version = JSON.readValue(parser, Header.class).version();
      if (version != VERSION) {
        throw new IOException(
            "History " + file + " has version " + version + ", expected " + VERSION);
      }
      List<Event> events = new ArrayList<>();
      Map<Map<String, String>, Map<String, String>> distinctCells = new HashMap<>();
      MappingIterator<Event> iterator = JSON.readValues(parser, Event.class);
      while (iterator.hasNextValue()) {
        Event event = iterator.nextValue();
        events.add(event instanceof Event.Read read ? shareCells(read, distinctCells) : event);
      }
      return events;
    }
  }

  /** Most full reads are equal or nearly so; unshared, an hour of them needs many gigabytes. */
  private static Event shareCells(
      Event.Read read, Map<Map<String, String>, Map<String, String>> distinctCells) {
    Map<String, String> cells = new HashMap<>();
    read.cells().forEach((cell, value) -> cells.put(cell.intern(), value.intern()));
    return new Event.Read(
        read.call(), read.kind(), distinctCells.computeIfAbsent(cells, Function.identity()));
  }

  private void appendLine(Object value) {
    try {
      byte[] line = (JSON.writeValueAsString(value) + "\n").getBytes(StandardCharsets.UTF_8);
      synchronized (output) {
        output.write(line);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
