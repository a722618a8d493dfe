package no.flette.device;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import no.flette.device.checkpoint.CheckpointMerger;
import no.flette.device.filter.FilterLoader;
import no.flette.device.filter.PathWarning;
import no.flette.device.index.Counter;
import no.flette.device.index.FolderIndex;
import no.flette.device.install.Installer;
import no.flette.device.publish.Adoption;
import no.flette.device.publish.ChangeQueue;
import no.flette.device.publish.OrphanRescuer;
import no.flette.device.scan.ChangeDetector;
import no.flette.device.scan.Scanner;
import no.flette.device.work.BlockedPath;
import no.flette.device.work.FolderContext;

/** Collects the status of a running folder from its components. */
final class FolderStatusReporter {
  private static final int MAX_REPORTED_PATH_COUNT = 100;

  private final FolderContext context;
  private final Scanner scanner;
  private final ChangeQueue changes;
  private final Installer installer;
  private final AdoptionRun adoption;
  private final CheckpointMerger merger;
  private final OrphanRescuer orphans;

  FolderStatusReporter(
      FolderContext context,
      Scanner scanner,
      ChangeQueue changes,
      Installer installer,
      AdoptionRun adoption,
      CheckpointMerger merger,
      OrphanRescuer orphans) {
    this.context = context;
    this.scanner = scanner;
    this.changes = changes;
    this.installer = installer;
    this.adoption = adoption;
    this.merger = merger;
    this.orphans = orphans;
  }

  DeviceApi.FolderStatus getStatus() {
    FolderIndex index = context.index();
    ChangeDetector detector = scanner.getDetector();
    FilterLoader filterLoader = context.filterLoader();
    // A selected path may still be in the part of the log that is not merged.
    boolean isLogMerged =
        adoption.getPhase() == Adoption.Phase.DONE
            && !index.getKnowledge().isEmpty()
            && context.log().getUnmergedRecordCount() + merger.getRemainingEntryCount() == 0;
    List<PathWarning> selectionWarnings =
        isLogMerged ? filterLoader.listSelectionWarnings() : List.of();
    List<String> problems =
        Stream.of(
                scanner.getRootProblem(),
                context.filter().getProblem(),
                filterLoader.findDownloadProblem(),
                filterLoader.findSelectionProblem().filter(_ -> isLogMerged),
                changes.findProblem(),
                detector.getPoller().getWatchProblem(),
                detector.getSideFileState().findWorksharingWarning(),
                findAdoptionProblem(),
                orphans.getProblem())
            .flatMap(Optional::stream)
            .toList();
    List<BlockedPath> blocked =
        Stream.of(
                detector.getProblems().streamBlocked(),
                changes.getBlocked().streamPaths(),
                installer.getBlocked().streamPaths())
            .flatMap(Function.identity())
            .limit(MAX_REPORTED_PATH_COUNT)
            .toList();
    long blockedCount =
        detector.getProblems().countBlocked()
            + changes.getBlocked().getCount()
            + installer.getBlocked().getCount();
    return new DeviceApi.FolderStatus(
        Math.max(changes.getQueuedCount(), index.getCount(Counter.UNPUBLISHED) - blockedCount),
        installer.getBacklogCount()
            + context.log().getUnmergedRecordCount()
            + merger.getRemainingEntryCount(),
        index.getCount(Counter.CONFLICTS),
        blockedCount,
        index.getCount(Counter.FILES),
        problems,
        blocked,
        selectionWarnings.size() + detector.getProblems().countWarnings(),
        Stream.concat(selectionWarnings.stream(), detector.getProblems().streamWarnings())
            .limit(MAX_REPORTED_PATH_COUNT)
            .toList(),
        context.notices().listOpenPaths().entrySet().stream()
            .flatMap(notice ->
                notice.getValue().stream()
                    .map(path -> new DeviceApi.OpenDocument(path, notice.getKey())))
            .toList());
  }

  private Optional<String> findAdoptionProblem() {
    return adoption.getPhase() == Adoption.Phase.DONE
        ? Optional.empty()
        : Optional.of(
            "existing files are being compared with the grid; they are published after that");
  }
}
