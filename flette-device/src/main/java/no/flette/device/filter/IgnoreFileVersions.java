package no.flette.device.filter;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.Version;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.index.rows.SpooledFile;
import no.flette.grid.Priority;
import no.flette.grid.content.FolderContent;
import no.flette.platform.Errors;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;

/**
 * Reads and caches the live versions of the ignore file. It does not wait for their installs, which
 * an open file or a full disk can delay without limit.
 */
final class IgnoreFileVersions {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  private final Scheduler scheduler;
  private final FileSystem fileSystem;
  private final FolderIndex index;
  private final FolderContent content;
  private final Runnable onDownloadEnd;
  private final Map<Hash, IgnoreFile> filesByHash = new HashMap<>();
  private final Set<Hash> pendingHashes = new HashSet<>();
  private @Nullable String downloadError;

  IgnoreFileVersions(
      Scheduler scheduler,
      FileSystem fileSystem,
      FolderIndex index,
      FolderContent content,
      Runnable onDownloadEnd) {
    this.scheduler = scheduler;
    this.fileSystem = fileSystem;
    this.index = index;
    this.content = content;
    this.onDownloadEnd = onDownloadEnd;
  }

  Optional<String> getDownloadError() {
    return Optional.ofNullable(downloadError);
  }

  void retainVersions(List<Version> versions) {
    filesByHash
        .keySet()
        .retainAll(versions.stream().map(version -> Snapshot.getHash(version.item())).toList());
  }

  /**
   * Returns the rules of a live {@code version} of {@code entry}, or null until its download ends.
   */
  @Nullable IgnoreFile loadVersion(Entry entry, Version version) {
    if (!(version.item() instanceof Item.File file)) {
      return IgnoreFile.ofProblem("it is not a regular file");
    }
    if (file.getFileSize() > IgnoreFile.MAX_BYTES) {
      return IgnoreFile.ofOversizedFile(file.getFileSize());
    }
    Hash hash = file.content().hash();
    IgnoreFile rules = filesByHash.computeIfAbsent(hash, _ -> readLocalCopy(entry, file));
    if (rules == null && version.dot().isProvisional()) {
      rules = readQueuedVersion(file);
    }
    if (rules == null && pendingHashes.add(hash)) {
      downloadVersion(version, hash);
    }
    return rules;
  }

  /** Conflict copies let a device that starts offline apply every version. */
  private @Nullable IgnoreFile readLocalCopy(Entry entry, Item.File file) {
    for (String path : entry.copyPaths()) {
      Snapshot snapshot = Objects.requireNonNull(index.getEntry(path).local()).snapshot();
      try {
        if (snapshot.hasContentOf(file) && isUnchanged(path, snapshot)) {
          byte[] bytes = FileOperations.readAll(fileSystem, path);
          return isUnchanged(path, snapshot)
              ? IgnoreFile.parseRules(bytes, fileSystem.getRootPath())
              : null;
        }
      } catch (IOException _) {
        return null;
      }
    }
    return null;
  }

  /**
   * No server need serve this version before its commit, which may wait for a new file, which waits
   * for the rules. Without a copy or chunks it has no rules besides those on disk. Returns null
   * after an I/O error, or if only its chunks have it.
   */
  private @Nullable IgnoreFile readQueuedVersion(Item.File file) {
    try {
      for (SpooledFile copy : index.getJournal().getQueueTable().listSpooled()) {
        if (copy.snapshot().hasContentOf(file) && fileSystem.statPath(copy.spoolPath()) != null) {
          IgnoreFile rules =
              IgnoreFile.parseRules(
                  FileOperations.readAll(fileSystem, copy.spoolPath()), fileSystem.getRootPath());
          filesByHash.put(file.content().hash(), rules);
          return rules;
        }
      }
      return file.content().chunks().isEmpty() ? IgnoreFile.ofPatterns(List.of()) : null;
    } catch (IOException _) {
      return null;
    }
  }

  private boolean isUnchanged(String path, Snapshot snapshot) throws IOException {
    FileStat stat = fileSystem.statPath(path);
    return stat != null && snapshot.matchesStat(stat);
  }

  private void downloadVersion(Version version, Hash hash) {
    Runnable endDownload =
        () -> {
          pendingHashes.remove(hash);
          onDownloadEnd.run();
        };
    scheduler.observeFuture(
        content.downloadBatch(Priority.SMALL_SAVE, List.of(version)).getFirst(),
        bytes -> {
          downloadError = null;
          filesByHash.put(hash, IgnoreFile.parseRules(bytes, fileSystem.getRootPath()));
          endDownload.run();
        },
        error -> {
          downloadError = Errors.describeError(error);
          scheduler.scheduleTask(RETRY_DELAY, endDownload);
        });
  }
}
