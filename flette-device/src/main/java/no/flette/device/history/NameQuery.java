package no.flette.device.history;

import java.util.List;
import no.flette.core.PathKeys;

/**
 * The words that a name or path must all match, in any letter case and Unicode form. A plain word
 * matches any substring. A word with {@code *} matches the whole last name or, if it contains a
 * slash, the end of the path.
 */
public record NameQuery(List<String> words) {
  public static NameQuery parseQuery(String text) {
    return new NameQuery(List.of(foldCase(PathKeys.normalizePath(text)).split("[\\h\\v]+", -1)));
  }

  public boolean matchesText(String text) {
    String folded = foldCase(text);
    for (String word : words) {
      if (!(word.contains("*") ? matchesPattern(word, folded) : folded.contains(word))) {
        return false;
      }
    }
    return true;
  }

  /** Takes the first occurrence of each literal part, which needs no backtracking. */
  private static boolean matchesPattern(String pattern, String path) {
    boolean isPathPattern = pattern.contains("/");
    String trimmed = path.endsWith("/") ? path.substring(0, path.length() - 1) : path;
    String text = isPathPattern ? trimmed : PathKeys.getName(trimmed);
    String[] parts = ((isPathPattern ? "*" : "") + pattern).split("\\*", -1);
    if (!text.startsWith(parts[0])) {
      return false;
    }
    int offset = 0;
    for (int index = 0; index < parts.length - 1; index++) {
      int partOffset = text.indexOf(parts[index], offset);
      if (partOffset < 0) {
        return false;
      }
      offset = partOffset + parts[index].length();
    }
    return text.substring(offset).endsWith(parts[parts.length - 1]);
  }

  /** Unlike {@link String#toLowerCase}, this does not depend on a letter's neighbours. */
  private static String foldCase(String text) {
    StringBuilder folded = new StringBuilder(text.length());
    text.codePoints()
        .forEach(
            letter -> folded.appendCodePoint(Character.toLowerCase(Character.toUpperCase(letter))));
    return folded.toString();
  }
}
