package no.flette.cli.command;

/** Keeps names that other devices chose from controlling the terminal or forging lines. */
final class Terminal {
  private Terminal() {}

  /**
   * Replaces control characters, line separators and bidirectional overrides with hexadecimal
   * escapes. These are also valid in a JSON string.
   */
  static String escapeText(String text) {
    StringBuilder escaped = new StringBuilder(text.length());
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (requiresEscape(character)) {
        escaped.append("\\u%04x".formatted((int) character));
      } else {
        escaped.append(character);
      }
    }
    return escaped.toString();
  }

  private static boolean requiresEscape(char character) {
    return switch (Character.getType(character)) {
      case Character.CONTROL,
          Character.FORMAT,
          Character.LINE_SEPARATOR,
          Character.PARAGRAPH_SEPARATOR ->
          true;
      default -> false;
    };
  }
}
