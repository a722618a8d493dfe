package no.flette.platform.fs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Arrays;
import java.util.Locale;
import no.flette.core.PathKeys;

/** Checks the stored spelling of a path on a mount whose lookups may fold names. */
final class LinuxSpelling {
  private LinuxSpelling() {}

  /** Returns whether each component of an existing {@code path} is stored with that spelling. */
  static boolean isExact(LinuxRoot root, String path) throws IOException {
    String parent = "";
    for (String name : PathRules.splitPath(path)) {
      try (Descriptor directory = root.openIfPresent(parent, Descriptor.LIST_FLAGS)) {
        if (directory == null || !isExactChild(directory, name)) {
          return false;
        }
      }
      parent = PathKeys.joinPath(parent, name);
    }
    return true;
  }

  /** Lists the directory unless one failed lookup proves that it does not fold this name. */
  private static boolean isExactChild(Descriptor directory, String name) throws IOException {
    byte[] encodedName = name.getBytes(UTF_8);
    if (encodedName.length == name.length()) {
      String upperCase = name.toUpperCase(Locale.ROOT);
      String otherCase = upperCase.equals(name) ? name.toLowerCase(Locale.ROOT) : upperCase;
      if (directory.statChild(otherCase) == null) {
        return directory.statChild(name) != null;
      }
    }
    return directory.readNames().stream().anyMatch(child -> Arrays.equals(child, encodedName));
  }
}
