package no.flette.cli.home;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import no.flette.core.PathKeys;

/** The text form of the included or excluded paths of a selection. */
public final class SelectionText {
  private static final Pattern ESCAPE = Pattern.compile("<U\\+([0-9A-F]{4})>");
  private static final Pattern RESERVED_CHARACTER =
      Pattern.compile("[\"|\\\\\\v]|^\\h|\\h$|<(?=U\\+)");

  private SelectionText() {}

  /** Paths are separated by '|', which is rare in names because Windows forbids it. */
  public static List<String> parsePaths(String value) {
    return Stream.of(value.split("\\|"))
        .map(text -> text.replace('\\', '/').replaceAll("^[\\h\"/]+|[\\h\"/]+$", ""))
        .map(text ->
            ESCAPE
                .matcher(text)
                .replaceAll(escape ->
                    Matcher.quoteReplacement(
                        Character.toString(Integer.parseInt(escape.group(1), 16)))))
        .map(PathKeys::normalizePath)
        .map(SelectionText::requireValid)
        .toList();
  }

  /** Returns the text that {@link #parsePaths} maps back to exactly {@code paths}. */
  public static String formatPaths(List<String> paths) {
    return paths.stream()
        .map(SelectionText::requireValid)
        .map(path ->
            RESERVED_CHARACTER
                .matcher(path)
                .replaceAll(match -> "<U+%04X>".formatted((int) match.group().charAt(0))))
        .collect(Collectors.joining(" | "));
  }

  private static String requireValid(String path) {
    PathKeys.findProblem(path)
        .ifPresent(problem -> {
          throw new IllegalArgumentException("invalid path '%s': %s".formatted(path, problem));
        });
    return path;
  }
}
