package no.flette.testkit.checker;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Identifies the files of a tree that may change meanwhile. Reads only files that changed. */
final class TreeScanner {
  private record CachedFile(List<Object> metadata, String contentId) {}

  private final Path root;
  private Map<Path, CachedFile> cache = new HashMap<>();

  TreeScanner(Path root) {
    this.root = root;
  }

  /** Returns the content ID of each file. Skips bursts, ignored files and {@code .flette}. */
  NavigableMap<String, String> scanFiles() throws IOException {
    Map<Path, CachedFile> files = new HashMap<>();
    List<Path> skipped = List.of(root.resolve(".flette"), root.resolve(FileNames.BURST_DIRECTORY));
    Files.walkFileTree(
        root,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
            return skipped.contains(directory)
                ? FileVisitResult.SKIP_SUBTREE
                : FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            try {
              if (!FileNames.isIgnored(file.toString())
                  && !file.toString().contains(FileNames.IGNORE_FILE)) {
                files.put(file, identifyFile(file, attributes));
              }
              return FileVisitResult.CONTINUE;
            } catch (IOException error) {
              return visitFileFailed(file, error);
            }
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException error) throws IOException {
            if (error instanceof NoSuchFileException) {
              return FileVisitResult.CONTINUE;
            }
            throw error;
          }
        });
    cache = files;
    NavigableMap<String, String> contentIds = new TreeMap<>();
    files.forEach(
        (file, entry) -> contentIds.put(root.relativize(file).toString(), entry.contentId));
    return contentIds;
  }

  /** Makes the next scan read every file. */
  void clearCache() {
    cache.clear();
  }

  private CachedFile identifyFile(Path file, BasicFileAttributes attributes) throws IOException {
    List<Object> metadata =
        List.of(attributes.fileKey(), attributes.size(), attributes.lastModifiedTime());
    CachedFile cached = cache.get(file);
    return cached != null && cached.metadata.equals(metadata)
        ? cached
        : new CachedFile(metadata, Contents.identifyFile(file));
  }
}
