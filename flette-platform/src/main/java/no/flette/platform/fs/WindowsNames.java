package no.flette.platform.fs;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The rules of Windows for one path component. */
public final class WindowsNames {
  private static final int MAX_NAME_UTF16_UNITS = 255;
  private static final String RESERVED_CHARACTERS = "<>:\"/\\|?*";

  /** Device names stay reserved with an extension. Superscript digits count as digits. */
  private static final Pattern DEVICE_NAME =
      Pattern.compile(
          "(CON|PRN|AUX|NUL|CONIN\\$|CONOUT\\$|(?:COM|LPT)[1-9¹²³]) *(?:\\..*)?",
          Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  private WindowsNames() {}

  /** Returns why Windows cannot store {@code name}, if it cannot. */
  public static Optional<String> findProblem(String name) {
    for (int index = 0; index < name.length(); index++) {
      char character = name.charAt(index);
      if (character < ' ') {
        return Optional.of(
            String.format(
                Locale.ROOT,
                "Windows does not allow the control character U+%04X in a name",
                (int) character));
      }
      if (RESERVED_CHARACTERS.indexOf(character) >= 0) {
        return Optional.of("Windows does not allow the character '" + character + "' in a name");
      }
    }
    Matcher device = DEVICE_NAME.matcher(name);
    if (device.matches()) {
      return Optional.of("Windows reserves the device name '" + device.group(1) + "'");
    }
    if (name.endsWith(".")) {
      return Optional.of("Windows does not allow a trailing dot in a name");
    }
    if (name.endsWith(" ")) {
      return Optional.of("Windows does not allow a trailing space in a name");
    }
    if (name.length() > MAX_NAME_UTF16_UNITS) {
      return Optional.of(
          "the name has "
              + name.length()
              + " UTF-16 code units, and Windows allows "
              + MAX_NAME_UTF16_UNITS);
    }
    return Optional.empty();
  }
}
