package no.flette.testkit.checker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.gson.Gson;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/**
 * The append-only record of one node. Each line is {@code CRC32C TYPE JSON} and is synced before
 * {@link #appendEvent} returns, so a power loss can damage only the last line. Thread-safe.
 */
final class RecordFile implements Closeable {
  private static final Gson GSON = new Gson();
  private static final String EXTENSION = ".v1.record";
  private static final int CHECKSUM_LENGTH = 8;

  private final FileChannel channel;
  private final List<Event> previousEvents = new ArrayList<>();

  /** Opens or creates the record of {@code node}, and removes an incomplete last line. */
  RecordFile(Path directory, String node) throws IOException {
    Path file = directory.resolve(node + EXTENSION);
    channel = FileChannel.open(file, CREATE, WRITE);
    long length = parseEvents(file, previousEvents);
    channel.truncate(length).position(length);
    try (FileChannel parent = FileChannel.open(directory)) {
      parent.force(true);
    }
  }

  static List<Event> readEvents(Path directory, String node) throws IOException {
    List<Event> events = new ArrayList<>();
    parseEvents(directory.resolve(node + EXTENSION), events);
    return events;
  }

  /** Returns the events by node. Fails if a node's record is missing from {@code directory}. */
  static Map<String, List<Event>> readAllEvents(Plan plan, Path directory) throws IOException {
    Map<String, List<Event>> eventsByNode = new TreeMap<>();
    for (List<String> nodes :
        List.of(plan.listServers(), plan.listDevices(), List.of(plan.getReader()))) {
      for (String node : nodes) {
        eventsByNode.put(node, readEvents(directory, node));
      }
    }
    return eventsByNode;
  }

  /** Returns the events that earlier runs of the recorder wrote. */
  List<Event> getPreviousEvents() {
    return previousEvents;
  }

  synchronized void appendEvent(Event event) throws IOException {
    String body = event.getClass().getSimpleName() + " " + GSON.toJson(event);
    ByteBuffer line = UTF_8.encode(computeChecksum(body) + " " + body + "\n");
    while (line.hasRemaining()) {
      channel.write(line);
    }
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  /** Adds the events of {@code file} to {@code events} and returns their length in bytes. */
  private static long parseEvents(Path file, List<Event> events) throws IOException {
    String[] lines = new String(Files.readAllBytes(file), UTF_8).split("\n", -1);
    long length = 0;
    // The last element has no line terminator, so it is empty or incomplete.
    for (int index = 0; index < lines.length - 1; index++) {
      String line = lines[index];
      String body = line.substring(Math.min(line.length(), CHECKSUM_LENGTH + 1));
      if (!line.startsWith(computeChecksum(body))) {
        if (index < lines.length - 2) {
          throw new IOException("%s: wrong checksum in line %d".formatted(file, index + 1));
        }
        break;
      }
      events.add(parseEvent(body));
      length += line.getBytes(UTF_8).length + 1;
    }
    return length;
  }

  private static Event parseEvent(String body) throws IOException {
    int typeEnd = body.indexOf(' ');
    try {
      Class<?> type = Class.forName(Event.class.getName() + "$" + body.substring(0, typeEnd));
      return GSON.fromJson(body.substring(typeEnd), type.asSubclass(Event.class));
    } catch (ClassNotFoundException error) {
      throw new IOException("unknown event type in " + body, error);
    }
  }

  private static String computeChecksum(String text) {
    CRC32C checksum = new CRC32C();
    checksum.update(text.getBytes(UTF_8));
    return HexFormat.of().toHexDigits((int) checksum.getValue());
  }
}
