package no.flette.device.capture;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import no.flette.core.PathKeys;
import no.flette.device.index.local.FormerFiles;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.work.FolderContext;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a directory that was deleted and created again before its delete settled: it has
 * another inode or a removal event, and none of its former files. With one of them it is a saved
 * bundle.
 */
public record RecreatedDirectories(FolderContext context) {
  private static final int MAX_LISTED_ENTRY_COUNT = 256;
  private static final int MAX_SAMPLED_FILE_COUNT = 32;

  /** Exceeds the heuristic delays of a delete. */
  private static final Duration SAMPLE_RETENTION = Duration.ofMinutes(15);

  /** Call when {@code directory} has another inode, before its entries are scanned. */
  void sampleFiles(String directory) {
    FormerFiles formerFiles = getFormerFiles();
    LocalFile row = context.index().getEntry(directory).getMain();
    if (row == null || !row.isDirectory() || formerFiles.isFull()) {
      return;
    }
    Map<String, Snapshot> snapshotsByPath = new LinkedHashMap<>();
    for (Entry entry : context.index().listDescendants(directory, "", MAX_LISTED_ENTRY_COUNT)) {
      LocalFile file = entry.getMain();
      if (file != null
          && !file.isDirectory()
          && !file.base().isEmpty()
          && snapshotsByPath.size() < MAX_SAMPLED_FILE_COUNT) {
        snapshotsByPath.put(entry.path(), file.snapshot());
      }
    }
    formerFiles.putSample(directory, snapshotsByPath);
    scheduleExpiry(directory);
  }

  /**
   * Call when the watcher reports the removal of {@code entry}. Without inodes, only that shows it.
   */
  public void observeRemoval(Entry entry) {
    if (entry.isLocalDirectory()
        && !context.index().getMoves().inodes().containsPath(entry.path())) {
      sampleFiles(entry.path());
    }
  }

  /** Call at the start, because the deletes of the previous run may not have settled. */
  void loadSamples() {
    getFormerFiles().loadSamples().forEach(this::scheduleExpiry);
  }

  private void scheduleExpiry(String directory) {
    Map<String, Snapshot> sample = getFormerFiles().getSample(directory);
    context
        .getScheduler()
        .scheduleTask(SAMPLE_RETENTION, () -> getFormerFiles().removeSample(directory, sample));
  }

  /**
   * Returns and forgets the outermost such directory above {@code path} and those in it, children
   * first.
   */
  List<String> takeAncestors(String path) {
    String root = findAncestor(path);
    if (root == null) {
      return List.of();
    }
    FormerFiles formerFiles = getFormerFiles();
    List<String> directories =
        Stream.concat(formerFiles.listSubdirectories(root).stream(), Stream.of(root))
            .filter(this::isPresent)
            .toList();
    directories.forEach(
        directory -> formerFiles.removeSample(directory, formerFiles.getSample(directory)));
    return directories;
  }

  /** Returns whether the next second may show that {@code path} is below such a directory. */
  boolean mayHaveAncestor(String path) {
    return PathKeys.findAncestor(PathKeys.getParent(path), this::hasLostFile) != null;
  }

  private boolean hasLostFile(String directory) {
    Map<String, Snapshot> sample = getFormerFiles().getSample(directory);
    return !sample.isEmpty()
        && sample.keySet().stream()
            .map(path -> context.index().getEntry(path).getMain())
            .anyMatch(file -> file != null && file.isRemoved());
  }

  /** Returns the outermost such directory above {@code path}. */
  private @Nullable String findAncestor(String path) {
    String outermost = null;
    for (String ancestor = PathKeys.getParent(path);
        !ancestor.isEmpty();
        ancestor = PathKeys.getParent(ancestor)) {
      if (hasOnlyRemovedFiles(getFormerFiles().getSample(ancestor)) && isPresent(ancestor)) {
        outermost = ancestor;
      }
    }
    return outermost;
  }

  private boolean isPresent(String directory) {
    LocalFile row = context.index().getEntry(directory).getMain();
    return row != null && row.isDirectory() && !row.isRemoved();
  }

  private FormerFiles getFormerFiles() {
    return context.index().getMoves().inodes().getFormerFiles();
  }

  /** A file without a row is no evidence, because it may have moved with the former directory. */
  private boolean hasOnlyRemovedFiles(Map<String, Snapshot> snapshotsByPath) {
    boolean hasRemovedFile = false;
    for (Map.Entry<String, Snapshot> sampled : snapshotsByPath.entrySet()) {
      LocalFile file = context.index().getEntry(sampled.getKey()).getMain();
      if (file != null
          && !(file.isRemoved() && file.snapshot().stat().equals(sampled.getValue().stat()))) {
        return false;
      }
      hasRemovedFile |= file != null;
    }
    return hasRemovedFile;
  }
}
