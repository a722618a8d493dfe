package no.flette.device;

import java.util.List;
import java.util.Locale;
import no.flette.core.PathKeys;

/** The words that a name must all contain, in any letter case and Unicode form. */
record NameQuery(List<String> words) {
  static NameQuery parseQuery(String text) {
    return new NameQuery(List.of(foldCase(PathKeys.normalizePath(text)).split("[\\h\\v]+", -1)));
  }

  boolean matchesText(String text) {
    String folded = foldCase(text);
    for (String word : words) {
      if (!folded.contains(word)) {
        return false;
      }
    }
    return true;
  }

  private static String foldCase(String text) {
    return text.toLowerCase(Locale.ROOT);
  }
}
