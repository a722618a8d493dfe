package no.flette.device.scan;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import no.flette.core.PathKeys;
import no.flette.device.work.FolderContext;
import no.flette.device.work.ScanQueue;
import no.flette.platform.Lane;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * Finds writes through another name of a file, whose event only that name's directory gets. The
 * creation of a link has no event for the existing name either, so recent files are polled too.
 */
final class HardLinkPoller {
  private static final int MAX_LINKED_FILE_COUNT = 4096;
  private static final int MAX_RECENT_FILE_COUNT = 256;

  /** An inode with several names. */
  private record LinkGroup(long inode, int linkCount) {}

  /**
   * The result of one poll.
   *
   * @param writtenGroups the groups that were written since the start of this poller
   */
  private record Poll(
      Set<RecentStats.File> outdatedFiles,
      Map<LinkGroup, Set<String>> pathsByGroup,
      Set<LinkGroup> writtenGroups) {}

  private final FolderContext context;
  private final ScanQueue scans;
  private final long startWallNanos;
  private final RecentStats linkedFiles = new RecentStats(MAX_LINKED_FILE_COUNT);
  private final RecentStats recentFiles = new RecentStats(MAX_RECENT_FILE_COUNT);

  /** The groups of which a full scan has found every name in the folder. */
  private Set<LinkGroup> searchedGroups = Set.of();

  HardLinkPoller(FolderContext context, ScanQueue scans) {
    this.context = context;
    this.scans = scans;
    this.startWallNanos =
        TimeUnit.MILLISECONDS.toNanos(context.environment().clock().getWallMillis());
  }

  /** Records what a scan has read. Thread-safe. */
  void recordEntries(String diskDirectory, List<DirectoryEntry> entries) {
    List<RecentStats.File> linked = new ArrayList<>();
    List<RecentStats.File> others = new ArrayList<>(entries.size());
    for (DirectoryEntry entry : entries) {
      FileStat stat = entry.stat();
      if (stat != null && stat.type() == FileStat.Type.FILE) {
        (stat.linkCount() > 1 ? linked : others)
            .add(new RecentStats.File(diskDirectory, entry.name(), stat));
      }
    }
    linkedFiles.addFiles(linked);
    recentFiles.addFiles(others);
  }

  /** Completes when a scan is requested for each file that differs from its last scan. */
  CompletableFuture<Void> pollFiles() {
    return context
        .getScheduler()
        .offloadWork(Lane.INTERACTIVE, this::readFiles)
        .thenAccept(this::requestScans);
  }

  private Poll readFiles() {
    Poll poll = new Poll(new LinkedHashSet<>(), new HashMap<>(), new HashSet<>());
    for (RecentStats files : List.of(linkedFiles, recentFiles)) {
      for (RecentStats.File file : files.listFiles()) {
        FileStat stat = findStat(file.getDiskPath());
        if (!file.stat().equals(stat)) {
          poll.outdatedFiles().add(file);
        }
        if (stat != null && stat.linkCount() > 1) {
          LinkGroup group = new LinkGroup(stat.inode(), stat.linkCount());
          poll.pathsByGroup().computeIfAbsent(group, _ -> new HashSet<>()).add(file.getDiskPath());
          if (stat.modifiedNanos() >= startWallNanos) {
            poll.writtenGroups().add(group);
          }
        }
      }
    }
    return poll;
  }

  /** Returns null for an unreadable file too, which its scan then reports. */
  private @Nullable FileStat findStat(String diskPath) {
    try {
      return context.getFileSystem().statPath(diskPath);
    } catch (IOException _) {
      return null;
    }
  }

  private void requestScans(Poll poll) {
    if (!poll.outdatedFiles().isEmpty()) {
      linkedFiles.removeFiles(poll.outdatedFiles());
      recentFiles.removeFiles(poll.outdatedFiles());
    }
    for (RecentStats.File file : poll.outdatedFiles()) {
      String path = PathKeys.normalizePath(file.getDiskPath());
      scans.scanPath(path, scans.classifyPath(path), context.getGeneration());
    }
    // The index has no lookup by inode, so only a full scan finds the other names of a new group.
    boolean hasUnknownName =
        poll.writtenGroups().stream()
            .anyMatch(group ->
                !searchedGroups.contains(group)
                    && poll.pathsByGroup().getOrDefault(group, Set.of()).size()
                        < group.linkCount());
    if (hasUnknownName) {
      searchedGroups = poll.pathsByGroup().keySet();
      scans.scanAll();
    }
  }

  /** Reports that the scan at the start has listed every name of the known groups. */
  void markSearched() {
    searchedGroups =
        linkedFiles.listFiles().stream()
            .map(file -> new LinkGroup(file.stat().inode(), file.stat().linkCount()))
            .collect(Collectors.toSet());
  }
}
