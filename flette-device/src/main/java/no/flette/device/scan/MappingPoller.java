package no.flette.device.scan;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import no.flette.core.PathKeys;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.work.FolderContext;
import no.flette.device.work.ScanQueue;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileStat;
import org.slf4j.LoggerFactory;

/**
 * Finds writes through live memory mappings, which have no event.
 *
 * <p>A write to a page that is already dirty changes no timestamp either. A publication syncs the
 * file, which cleans its pages, so one hash after it finds such a write. On tmpfs no page becomes
 * clean, so files are also hashed in every poll, within a budget.
 */
final class MappingPoller {
  private static final long MAX_REHASHED_BYTES = 16 << 20;

  private final FolderContext context;
  private final ScanQueue scans;
  private final Map<String, Snapshot> verifiedSnapshotsByPath = new HashMap<>();
  private Set<String> mappedPaths = Set.of();

  MappingPoller(FolderContext context, ScanQueue scans) {
    this.context = context;
    this.scans = scans;
  }

  /** Completes when a scan is requested for each mapped file that differs from the index. */
  CompletableFuture<Void> pollFiles(Duration maxListingAge) {
    return FolderContext.recoverFromFailure(
        context
            .getScheduler()
            .offloadWork(
                Lane.INTERACTIVE, () -> context.getFileSystem().listMappedFiles(maxListingAge))
            .thenCompose(this::verifyFiles),
        error ->
            LoggerFactory.getLogger(MappingPoller.class)
                .warn("folder {}: cannot list memory mappings", context.folderName(), error));
  }

  /** Includes the files that were unmapped since the last poll. */
  private CompletableFuture<Void> verifyFiles(Set<String> diskPaths) {
    Set<String> paths = new TreeSet<>(mappedPaths);
    mappedPaths =
        diskPaths.stream()
            .map(PathKeys::normalizePath)
            .filter(path -> PathKeys.findProblem(path).isEmpty())
            .collect(Collectors.toSet());
    paths.addAll(mappedPaths);
    verifiedSnapshotsByPath.keySet().retainAll(paths);
    List<CompletableFuture<Void>> verifications = new ArrayList<>();
    long remainingBytes = MAX_REHASHED_BYTES;
    for (String path : paths) {
      LocalFile file = context.index().getEntry(path).local();
      if (file == null) {
        requestScan(path);
        continue;
      }
      Snapshot indexed = file.snapshot();
      boolean isInBudget = indexed.stat().size() <= remainingBytes;
      remainingBytes -= isInBudget ? indexed.stat().size() : 0;
      verifications.add(
          verifyFile(
              path, indexed, isInBudget || !indexed.equals(verifiedSnapshotsByPath.get(path))));
    }
    return Futures.awaitAll(verifications);
  }

  private CompletableFuture<Void> verifyFile(String path, Snapshot indexed, boolean needsHash) {
    String diskPath = context.index().getDiskPath(path);
    Lane lane = indexed.stat().size() > MAX_REHASHED_BYTES ? Lane.BULK : Lane.INTERACTIVE;
    return FolderContext.recoverFromFailure(
        context
            .getScheduler()
            .offloadWork(lane, () -> isUnchanged(diskPath, indexed, needsHash))
            .thenAccept(isUnchanged -> {
              if (isUnchanged) {
                verifiedSnapshotsByPath.put(path, indexed);
              } else {
                context.index().markRacy(path);
                requestScan(path);
              }
            }),
        _ -> requestScan(path));
  }

  private boolean isUnchanged(String diskPath, Snapshot indexed, boolean needsHash)
      throws IOException {
    FileStat stat = context.getFileSystem().statPath(diskPath);
    if (stat == null || !indexed.matchesStat(stat)) {
      return false;
    }
    Snapshot current = needsHash ? context.workingCopy().takeSnapshot(diskPath) : indexed;
    return current != null && current.hasContentOf(indexed);
  }

  private void requestScan(String path) {
    scans.scanPath(path, Lane.INTERACTIVE, context.getGeneration());
  }
}
