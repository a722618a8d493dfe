package no.flette.cli.home;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import no.flette.core.PathKeys;
import no.flette.device.filter.FormerSelection;
import no.flette.device.filter.PathFilter;
import no.flette.device.filter.Selection;

/** Keeps each selection that a command has replaced, until the daemon has applied it. */
final class FormerSelectionFiles {
  private static final String PREFIX = "former-selection-v1-";
  private static final String SUFFIX = ".json";

  private record StoredSelection(
      String folder, List<String> include, List<String> exclude, List<String> present) {}

  private FormerSelectionFiles() {}

  /** Has no effect on a device that has never run, or for a selection of everything. */
  static void saveSelection(Home home, String folderName, Path root, Selection selection)
      throws IOException {
    if (!selection.isAll() && Files.isDirectory(home.getStateDirectory())) {
      StoredSelection stored =
          new StoredSelection(
              folderName,
              selection.getIncludedPaths(),
              selection.getExcludedPaths(),
              listUnselectedPaths(root, selection));
      DurableFiles.writeFile(
          home.getStateDirectory().resolve(PREFIX + UUID.randomUUID() + SUFFIX),
          Json.formatValue(stored).getBytes(StandardCharsets.UTF_8));
    }
  }

  /** An unreadable entry counts as absent, so that its removal deletes nothing. */
  private static List<String> listUnselectedPaths(Path root, Selection selection)
      throws IOException {
    PathFilter filter = FormerSelection.createFilter(selection);
    List<String> paths = new ArrayList<>();
    Files.walkFileTree(
        root,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
            return visitFile(directory, attributes);
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            String path =
                PathKeys.normalizePath(
                    root.relativize(file).toString().replace(File.separatorChar, '/'));
            PathFilter.Verdict verdict = filter.classifyPath(path, attributes.isDirectory());
            if (verdict == PathFilter.Verdict.UNSELECTED) {
              paths.add(path);
            }
            return verdict == PathFilter.Verdict.IGNORED
                ? FileVisitResult.SKIP_SUBTREE
                : FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException error) {
            return FileVisitResult.CONTINUE;
          }
        });
    return paths;
  }

  /** Returns the selections by folder name. */
  static Map<String, List<FormerSelection>> loadSelections(Home home) throws IOException {
    Map<String, List<FormerSelection>> selections = new HashMap<>();
    if (Files.isDirectory(home.getStateDirectory())) {
      try (DirectoryStream<Path> files =
          Files.newDirectoryStream(home.getStateDirectory(), PREFIX + "*" + SUFFIX)) {
        for (Path file : files) {
          StoredSelection stored = Json.parseValue(Files.readString(file), StoredSelection.class);
          selections
              .computeIfAbsent(stored.folder(), _ -> new ArrayList<>())
              .add(
                  new FormerSelection(
                      new Selection(stored.include(), stored.exclude()),
                      Set.copyOf(stored.present()),
                      () -> Files.deleteIfExists(file)));
        }
      }
    }
    return selections;
  }
}
