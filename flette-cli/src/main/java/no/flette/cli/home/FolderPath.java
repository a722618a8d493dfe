package no.flette.cli.home;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import no.flette.platform.fs.FileSystems;

/**
 * A path in a shared folder.
 *
 * @param path relative to the folder root, in NFC, with slashes; empty for the root
 */
public record FolderPath(String folder, String path) {
  /**
   * Interprets a command-line argument that is absolute, relative to one of {@code
   * baseDirectories}, or {@code folder/relative/path}. The first interpretation that exists wins;
   * if none exists, the first that is inside a folder. A first component that names a folder, and
   * nothing in a base directory, is that folder.
   */
  public static FolderPath resolveArgument(
      DeviceSettings settings, List<Path> baseDirectories, Path argument) throws IOException {
    Map<String, Path> roots = settings.rootsByFolderName();
    List<Path> candidates = new ArrayList<>();
    baseDirectories.forEach(directory -> candidates.add(directory.resolve(argument)));
    if (!argument.isAbsolute()) {
      Path root = roots.get(normalizeName(argument.getName(0)));
      if (root != null) {
        boolean isLocalName =
            baseDirectories.stream()
                .anyMatch(directory ->
                    Files.exists(
                        directory.resolve(argument.getName(0)), LinkOption.NOFOLLOW_LINKS));
        candidates.add(
            isLocalName ? candidates.size() : 0,
            root.resolve(argument.getName(0).relativize(argument)));
      }
    }
    List<FolderPath> missingPaths = new ArrayList<>();
    for (Path candidate : candidates) {
      Optional<FolderPath> folderPath = findInFolders(roots, candidate);
      if (folderPath.isPresent() && Files.exists(candidate, LinkOption.NOFOLLOW_LINKS)) {
        return folderPath.get();
      }
      folderPath.ifPresent(missingPaths::add);
    }
    if (missingPaths.isEmpty()) {
      throw new IOException(
          "'%s' is in none of the device's folders: %s".formatted(argument, roots));
    }
    return missingPaths.getFirst();
  }

  /** Interprets {@code argument} as {@code folder/relative/path}, without a working copy. */
  public static FolderPath parseArgument(Path argument) throws IOException {
    Path normalized = argument.normalize();
    if (normalized.isAbsolute() || normalized.startsWith("..")) {
      throw new IOException("'%s' must have the form FOLDER or FOLDER/PATH".formatted(argument));
    }
    List<String> names = new ArrayList<>();
    normalized.forEach(name -> names.add(normalizeName(name)));
    return new FolderPath(names.removeFirst(), String.join("/", names));
  }

  @Override
  public String toString() {
    return folder + "/" + path;
  }

  private static Optional<FolderPath> findInFolders(Map<String, Path> roots, Path candidate)
      throws IOException {
    // A synced symbolic link is a path of its own, so the last component is never followed.
    Path parent = candidate.getParent();
    Path realPath =
        parent == null
            ? candidate
            : FileSystems.canonicalizePath(parent).resolve(candidate.getFileName()).normalize();
    if (Files.exists(realPath, LinkOption.NOFOLLOW_LINKS)) {
      // Corrects the letter case of the last component.
      realPath = realPath.toRealPath(LinkOption.NOFOLLOW_LINKS);
    }
    if (roots.values().stream().noneMatch(realPath::startsWith)) {
      // A link outside the folders may be a root.
      realPath = FileSystems.canonicalizePath(candidate);
    }
    for (Map.Entry<String, Path> root : roots.entrySet()) {
      if (realPath.startsWith(root.getValue())) {
        StringJoiner path = new StringJoiner("/");
        root.getValue().relativize(realPath).forEach(name -> path.add(normalizeName(name)));
        return Optional.of(new FolderPath(root.getKey(), path.toString()));
      }
    }
    return Optional.empty();
  }

  private static String normalizeName(Path name) {
    return Normalizer.normalize(name.toString(), Normalizer.Form.NFC);
  }
}
