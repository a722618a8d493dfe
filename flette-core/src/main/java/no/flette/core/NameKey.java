package no.flette.core;

import java.text.Normalizer;
import java.util.Comparator;
import java.util.Locale;

/**
 * The position of a name in a listing: directories first, numbers by value, and letters without
 * case or accents. The Nordic letters follow z, in Norwegian order.
 */
public record NameKey(boolean isDirectory, String sortText, String name)
    implements Comparable<NameKey> {
  /** Each pair sorts as one letter. */
  private static final String NORDIC_LETTERS = "æäøöåå";

  private static final Comparator<NameKey> ORDER =
      Comparator.comparing((NameKey key) -> !key.isDirectory)
          .thenComparing(NameKey::sortText)
          .thenComparing(NameKey::name);

  public static NameKey ofName(String name, boolean isDirectory) {
    String lowerCase = name.toLowerCase(Locale.ROOT);
    StringBuilder text = new StringBuilder(name.length() + 4);
    int index = 0;
    while (index < lowerCase.length()) {
      int endIndex = index;
      while (endIndex < lowerCase.length()
          && lowerCase.charAt(endIndex) >= '0'
          && lowerCase.charAt(endIndex) <= '9') {
        endIndex++;
      }
      if (endIndex == index) {
        text.append(foldCharacter(lowerCase.charAt(index++)));
        continue;
      }
      while (index < endIndex && lowerCase.charAt(index) == '0') {
        index++;
      }
      text.append('0').append((char) (endIndex - index)).append(lowerCase, index, endIndex);
      index = endIndex;
    }
    return new NameKey(isDirectory, text.toString(), name);
  }

  @Override
  public int compareTo(NameKey other) {
    return ORDER.compare(this, other);
  }

  private static char foldCharacter(char character) {
    if (character < 0x80) {
      // "plan.dwg" precedes "plan 2.dwg".
      return character == '.' ? '\0' : character;
    }
    int nordicIndex = NORDIC_LETTERS.indexOf(character);
    if (nordicIndex >= 0) {
      return (char) (0x80 + nordicIndex / 2);
    }
    return Character.UnicodeScript.of(character) == Character.UnicodeScript.LATIN
        ? Normalizer.normalize(String.valueOf(character), Normalizer.Form.NFD).charAt(0)
        : character;
  }
}
