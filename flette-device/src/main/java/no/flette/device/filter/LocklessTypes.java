package no.flette.device.filter;

import java.util.List;
import java.util.regex.Pattern;

/**
 * The types of documents whose editors neither write a lock file nor keep them open for writing.
 *
 * @param extensions each with its leading dot
 */
public record LocklessTypes(List<String> extensions) {
  public static final LocklessTypes DEFAULT =
      new LocklessTypes(List.of(".psd", ".psb", ".blend", ".skp"));

  private static final Pattern SEPARATOR = Pattern.compile("[|,\\h]+");
  private static final Pattern EXTENSION = Pattern.compile("(\\.[\\p{L}\\p{N}_-]+)+");

  /** Parses a list such as {@code .psd | *.kra}, or {@code none}. */
  public static LocklessTypes parseList(String text) {
    if (text.equalsIgnoreCase("none")) {
      return new LocklessTypes(List.of());
    }
    return new LocklessTypes(
        SEPARATOR.splitAsStream(text).map(LocklessTypes::parseExtension).toList());
  }

  /** Returns whether {@code targetPath} has one of these types, and {@code sourcePath} another. */
  public boolean changesType(String sourcePath, String targetPath) {
    return extensions.stream()
        .map(extension -> new LocklessTypes(List.of(extension)))
        .anyMatch(type -> type.matchesPath(targetPath) && !type.matchesPath(sourcePath));
  }

  public boolean matchesPath(String path) {
    for (String extension : extensions) {
      if (path.regionMatches(
          true, path.length() - extension.length(), extension, 0, extension.length())) {
        return true;
      }
    }
    return false;
  }

  private static String parseExtension(String text) {
    String extension = text.replaceFirst("^(\\*?\\.)?", ".");
    if (!EXTENSION.matcher(extension).matches()) {
      throw new IllegalArgumentException(
          "expected extensions such as '.psd | .blend', or 'none', found '%s'".formatted(text));
    }
    return extension;
  }
}
