package no.flette.simulation;

import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.Locale;
import java.util.Optional;
import no.flette.platform.fs.WindowsNames;

/** The operating system whose file system a {@link SimulatedDisk} emulates. */
public enum FileSystemProfile {
  LINUX,
  /** Folds case and Unicode normalization. */
  MACOS,
  /** Folds case, restricts names, has sharing violations, no ctime or inode, no atomic replace. */
  WINDOWS;

  private static final int MAX_NAME_BYTES = 255;

  /** Returns a key that is equal for names that denote the same directory entry. */
  String foldName(String name) {
    return switch (this) {
      case LINUX -> name;
      case MACOS -> Normalizer.normalize(name, Normalizer.Form.NFD).toLowerCase(Locale.ROOT);
      case WINDOWS -> name.toLowerCase(Locale.ROOT);
    };
  }

  Optional<String> findNameProblem(String name) {
    if (this == WINDOWS) {
      return WindowsNames.findProblem(name);
    }
    if (name.getBytes(StandardCharsets.UTF_8).length > MAX_NAME_BYTES) {
      return Optional.of("the name is longer than " + MAX_NAME_BYTES + " bytes");
    }
    return Optional.empty();
  }
}
