package no.flette.cli.home;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import no.flette.platform.PastedText;
import no.flette.platform.TextFiles;

/**
 * A configuration file of {@code key = value} lines. A key may have a case-sensitive name after a
 * dot, as in {@code folder.plans}. Values are literal, so Windows paths need no escapes.
 */
final class ConfigFile {
  static final int VERSION = 1;
  private static final int MAX_FILE_BYTES = 1 << 20;
  private static final String NAME_PLACEHOLDER = ".NAME";
  private static final Pattern QUOTED_VALUE = Pattern.compile("\"([^\"]*)\"\\h*(#.*)?");

  private record Entry(int lineNumber, String value, boolean isQuoted) {}

  private final Path file;
  private final Map<String, Entry> entries = new LinkedHashMap<>();

  private ConfigFile(Path file) {
    this.file = file;
  }

  /**
   * Reads {@code file} and checks its version and keys.
   *
   * @param knownKeys the keys besides {@code version}; one that takes a name ends in {@code .NAME}
   */
  static ConfigFile readFile(Path file, List<String> knownKeys) throws IOException {
    ConfigFile config = new ConfigFile(file);
    List<String> lines = readLines(file);
    for (int index = 0; index < lines.size(); index++) {
      config.addLine(index + 1, stripSpaces(lines.get(index)));
    }
    // A later version may have other keys, so an unsupported version is reported first.
    Entry version = config.entries.get("version");
    if (version != null && !version.value().equals(Integer.toString(VERSION))) {
      throw config.createError(
          version.lineNumber(),
          "version '%s' is not supported, expected %d".formatted(version.value(), VERSION));
    }
    config.checkKeys(knownKeys);
    config.getValue("version", Function.identity());
    return config;
  }

  boolean hasKey(String key) {
    return entries.containsKey(key);
  }

  boolean isQuoted(String key) {
    Entry entry = entries.get(key);
    return entry != null && entry.isQuoted();
  }

  /** Returns the value of {@code key}. The parser rejects it by IllegalArgumentException. */
  <T> T getValue(String key, Function<String, T> parser) throws IOException {
    Entry entry = entries.get(key);
    if (entry == null) {
      throw new IOException("%s: the key '%s' is missing".formatted(file, key));
    }
    try {
      return parser.apply(entry.value());
    } catch (IllegalArgumentException error) {
      throw createError(entry.lineNumber(), key + ": " + error.getMessage());
    }
  }

  /** Returns the values of all keys {@code prefix.NAME} by name, in file order. */
  <T> Map<String, T> getNamedValues(String prefix, Function<String, T> parser) throws IOException {
    Map<String, T> values = new LinkedHashMap<>();
    for (String key : entries.keySet()) {
      if (key.startsWith(prefix + ".")) {
        values.put(key.substring(prefix.length() + 1), getValue(key, parser));
      }
    }
    return values;
  }

  /**
   * Atomically sets the keys {@code PREFIX.name} of {@code valuesByPrefix}, or removes empty ones.
   */
  void replaceNamedValues(String name, Map<String, String> valuesByPrefix) throws IOException {
    List<String> lines = new ArrayList<>(readLines(file));
    for (Map.Entry<String, Entry> entry : List.copyOf(entries.entrySet()).reversed()) {
      if (valuesByPrefix.keySet().stream()
          .anyMatch(prefix -> entry.getKey().equals(prefix + "." + name))) {
        lines.remove(entry.getValue().lineNumber() - 1);
      }
    }
    for (Map.Entry<String, String> entry : valuesByPrefix.entrySet()) {
      if (!entry.getValue().matches("[^\"\\v]*")) {
        throw new IOException(
            "'%s' must not contain a double quote or a line break".formatted(entry.getValue()));
      }
      if (!entry.getValue().isEmpty()) {
        lines.add("%s.%s = \"%s\"".formatted(entry.getKey(), name, entry.getValue()));
      }
    }
    DurableFiles.writeFile(
        file, (String.join("\n", lines) + "\n").getBytes(StandardCharsets.UTF_8));
  }

  private static List<String> readLines(Path file) throws IOException {
    if (Files.size(file) > MAX_FILE_BYTES) {
      throw new IOException("%s: the file exceeds %d bytes".formatted(file, MAX_FILE_BYTES));
    }
    byte[] bytes = Files.readAllBytes(file);
    try {
      return TextFiles.decodeLines(bytes);
    } catch (IOException error) {
      throw new IOException(file + ": " + error.getMessage(), error);
    }
  }

  private void addLine(int lineNumber, String line) throws IOException {
    if (line.isEmpty() || line.startsWith("#")) {
      return;
    }
    int separatorIndex = line.indexOf('=');
    if (separatorIndex <= 0) {
      throw createError(lineNumber, "expected 'key = value', found '%s'".formatted(line));
    }
    String key = normalizeKey(stripSpaces(line.substring(0, separatorIndex)));
    String text = stripSpaces(line.substring(separatorIndex + 1));
    String value = parseValue(text);
    if (value.isEmpty()) {
      throw createError(lineNumber, "the key '%s' has no value".formatted(key));
    }
    Entry previous =
        entries.put(key, new Entry(lineNumber, value, QUOTED_VALUE.matcher(text).matches()));
    if (previous != null) {
      throw createError(
          lineNumber,
          "the key '%s' is already set in line %d".formatted(key, previous.lineNumber()));
    }
  }

  /** A comment needs a space on both sides of its '#', so that "Project #2" is a value. */
  private static String parseValue(String text) {
    Matcher quoted = QUOTED_VALUE.matcher(text);
    return quoted.matches()
        ? quoted.group(1)
        : stripSpaces(text.replaceFirst("(^|\\h)#(\\h.*)?$", ""));
  }

  /** Unlike {@link String#strip}, also removes no-break spaces and leading invisible characters. */
  private static String stripSpaces(String text) {
    return text.replaceAll("^[\\h\\p{Cf}]+|(?<!\\h)\\h++$", "");
  }

  private static String normalizeKey(String key) {
    int nameIndex = key.contains(".") ? key.indexOf('.') : key.length();
    return key.substring(0, nameIndex).toLowerCase(Locale.ROOT)
        + Normalizer.normalize(key.substring(nameIndex), Normalizer.Form.NFC);
  }

  private void checkKeys(List<String> knownKeys) throws IOException {
    for (Map.Entry<String, Entry> entry : entries.entrySet()) {
      String key = entry.getKey();
      if (!key.equals("version")
          && !knownKeys.contains(key.replaceFirst("\\..+", NAME_PLACEHOLDER))) {
        throw createError(
            entry.getValue().lineNumber(),
            "unknown key '%s'; the keys are version, %s"
                .formatted(key, String.join(", ", knownKeys)));
      }
    }
  }

  private IOException createError(int lineNumber, String message) {
    return new IOException(
        "%s:%d: %s".formatted(file, lineNumber, PastedText.escapeInvisibleCharacters(message)));
  }
}
