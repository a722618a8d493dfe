package no.flette.platform;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Handles the characters that copying from a document, a dialog or a shell adds to a name. */
public final class PastedText {
  /** Direction marks, zero-width characters, the byte-order mark and variation selectors. */
  private static final String INVISIBLE_CLASS = "\\p{Cf}\\u034f\\ufe00-\\ufe0f";

  private static final Pattern INVISIBLE = Pattern.compile("[" + INVISIBLE_CLASS + "]");
  private static final Pattern SPACE = Pattern.compile("\\p{Zs}");
  private static final Pattern INDISTINCT = Pattern.compile("(?! )[\\p{Z}" + INVISIBLE_CLASS + "]");
  private static final Pattern QUOTED = Pattern.compile("(?s)[\"'`“”„‘«](.+)[\"'`“”’»](/?)");

  private PastedText() {}

  /**
   * Removes the invisible characters of {@code text}, and replaces each kind of space by U+0020.
   */
  public static String normalizeText(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) > 0x7f) {
        return SPACE.matcher(INVISIBLE.matcher(text).replaceAll("")).replaceAll(" ");
      }
    }
    return text;
  }

  /** Removes the quotation marks that enclose {@code text}, which a slash may follow. */
  public static String removeQuotes(String text) {
    Matcher matcher = QUOTED.matcher(text);
    return matcher.matches() ? matcher.group(1) + matcher.group(2) : text;
  }

  /** Writes each invisible character and unusual space like {@code <U+00A0>}. */
  public static String escapeInvisibleCharacters(String text) {
    return INDISTINCT
        .matcher(text)
        .replaceAll(match -> "<U+%04X>".formatted(match.group().codePointAt(0)));
  }
}
