package no.flette.grid.trust;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.Collection;
import java.util.regex.Pattern;
import no.flette.platform.PastedText;

/** Validates names that become part of file names on every platform. */
public final class Names {
  public static final int MAX_DEVICE_NAME_BYTES = 32;
  public static final int MAX_FOLDER_NAME_BYTES = 128;

  private static final Pattern DEVICE_NAME =
      Pattern.compile("[\\p{L}\\p{Nd}][\\p{L}\\p{M}\\p{Nd}_-]*");
  private static final Pattern FOLDER_NAME =
      Pattern.compile("(?![. ])[^\\p{C}<>:\"/\\\\|?*]+(?<![. ])");
  private static final Pattern WINDOWS_RESERVED_NAME =
      Pattern.compile("(?i)(con|prn|aux|nul|(com|lpt)[0-9¹²³]) *(\\..*)?");

  private Names() {}

  /** Returns {@code name} in NFC, or throws if it is not a valid device name. */
  public static String normalizeDeviceName(String name) throws IOException {
    return normalizeIdentifier("device", name);
  }

  /** Returns {@code name} in NFC. The rules for device names apply. */
  public static String normalizeSiteName(String name) throws IOException {
    return normalizeIdentifier("site", name);
  }

  private static String normalizeIdentifier(String kind, String name) throws IOException {
    String normalized = normalizeName(kind, name, MAX_DEVICE_NAME_BYTES);
    if (!DEVICE_NAME.matcher(normalized).matches()) {
      throw new IOException(
          "%s name '%s' must start with a letter or digit and contain only letters, digits, '-' and '_'"
              .formatted(kind, name));
    }
    return normalized;
  }

  /** Returns {@code name} in NFC, or throws if it is not a portable directory name. */
  public static String normalizeFolderName(String name) throws IOException {
    String normalized = normalizeName("folder", name, MAX_FOLDER_NAME_BYTES);
    if (!FOLDER_NAME.matcher(normalized).matches()) {
      throw new IOException(
          "folder name '%s' must not be empty, start or end with '.' or a space, or contain a control character or any of <>:\"/\\|?*"
              .formatted(name));
    }
    if (WINDOWS_RESERVED_NAME.matcher(normalized).matches()) {
      throw new IOException("folder name '" + name + "' is reserved on Windows");
    }
    return normalized;
  }

  /**
   * Returns the suffix for a message that no folder has {@code name}. It is empty unless one of
   * {@code folderNames} looks the same.
   */
  public static String describeSimilarName(String name, Collection<String> folderNames) {
    return folderNames.stream()
        .filter(other ->
            !other.equals(name)
                && PastedText.normalizeText(other)
                    .equalsIgnoreCase(
                        PastedText.removeQuotes(PastedText.normalizeText(name).strip())))
        .findFirst()
        .map(other ->
            "; '%s' differs from '%s' in letter case, quotes or an invisible character"
                .formatted(
                    PastedText.escapeInvisibleCharacters(name),
                    PastedText.escapeInvisibleCharacters(other)))
        .orElse("");
  }

  static String toNfc(String name) {
    return Normalizer.normalize(name, Normalizer.Form.NFC);
  }

  private static String normalizeName(String kind, String name, int maxBytes) throws IOException {
    String normalized = toNfc(name);
    int length = normalized.getBytes(StandardCharsets.UTF_8).length;
    if (length > maxBytes) {
      throw new IOException(
          kind + " name has " + length + " bytes in UTF-8; the limit is " + maxBytes);
    }
    return normalized;
  }
}
