package no.flette.device;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import no.flette.device.checkpoint.CheckpointMerger;
import no.flette.device.claims.FolderClaims;
import no.flette.device.engine.EngineStatus;
import no.flette.device.filter.FilterLoader;
import no.flette.device.filter.PathFilter;
import no.flette.device.filter.PathWarning;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Counter;
import no.flette.device.index.rows.Entry;
import no.flette.device.install.DisplacedFileRecovery;
import no.flette.device.scan.ChangeDetector;
import no.flette.device.scan.Scanner;
import no.flette.device.work.BlockedPath;
import no.flette.device.work.FolderContext;

/** Collects the status of a running folder from its components. */
final class FolderStatusReporter {
  private static final int MAX_REPORTED_PATH_COUNT = 100;

  private final FolderContext context;
  private final Scanner scanner;
  private final EngineStatus engine;
  private final CheckpointMerger merger;
  private final DisplacedFileRecovery orphans;
  private final FolderClaims claims;

  FolderStatusReporter(
      FolderContext context,
      Scanner scanner,
      EngineStatus engine,
      CheckpointMerger merger,
      DisplacedFileRecovery orphans,
      FolderClaims claims) {
    this.claims = claims;
    this.context = context;
    this.scanner = scanner;
    this.engine = engine;
    this.merger = merger;
    this.orphans = orphans;
  }

  DeviceApi.FolderStatus getStatus() {
    FolderIndex index = context.index();
    ChangeDetector detector = scanner.getDetector();
    FilterLoader filterLoader = context.filterLoader();
    // A selected path may still be in the part of the log that is not merged.
    boolean isLogMerged =
        !context.index().getMetadata().isRebuilding()
            && !index.getKnowledge().isEmpty()
            && context.log().getUnmergedRecordCount() + merger.getRemainingEntryCount() == 0;
    List<PathWarning> folderWarnings =
        new ArrayList<>(isLogMerged ? filterLoader.listSelectionWarnings() : List.of());
    engine.findDiscardWarning().ifPresent(folderWarnings::add);
    engine.findRetentionWarning().ifPresent(folderWarnings::add);
    Optional.ofNullable(index.getMetadata().getReplayWarning())
        .ifPresent(warning -> folderWarnings.add(new PathWarning("", warning)));
    // A large upload on a working link is no failure of the folder.
    boolean isWritable = engine.findWriteProblem().isEmpty();
    Optional<String> spoolProblem = engine.findSpoolProblem();
    spoolProblem
        .filter(_ -> isWritable)
        .ifPresent(problem -> folderWarnings.add(new PathWarning("", problem)));
    List<Integer> omittedServers = context.log().listOmittedServers();
    if (!omittedServers.isEmpty()) {
      folderWarnings.add(
          new PathWarning(
              "",
              "servers %s are written off; saves that only they hold are missing until they return"
                  .formatted(omittedServers)));
    }
    List<String> problems =
        Stream.of(
                scanner.getRootProblem(),
                context.filter().getProblem(),
                filterLoader.findDownloadProblem(),
                filterLoader.findSelectionProblem().filter(_ -> isLogMerged),
                engine.findWriteProblem(),
                engine.findQueueLimitProblem(),
                spoolProblem.filter(_ -> !isWritable),
                detector.getPoller().getWatchProblem(),
                detector.getSideFileState().findWorksharingWarning(),
                findSpaceProblem(),
                findRebuildProblem(),
                findLostCommitProblem(),
                findConfirmationProblem(),
                context.log().findKeyProblem(),
                orphans.getProblem())
            .flatMap(Optional::stream)
            .toList();
    List<BlockedPath> blocked =
        Stream.concat(
                streamBlocked().filter(path -> path.kind().isError()),
                streamBlocked().filter(path -> !path.kind().isError()))
            .limit(MAX_REPORTED_PATH_COUNT)
            .toList();
    long blockedCount = detector.getProblems().countBlocked() + engine.getBlockedCount();
    return new DeviceApi.FolderStatus(
        Math.max(engine.getQueuedCount(), index.getCount(Counter.UNPUBLISHED) - blockedCount),
        engine.getInstallCount()
            + context.log().getUnmergedRecordCount()
            + merger.getRemainingEntryCount(),
        index.getCount(Counter.CONFLICTS),
        blockedCount + filterLoader.getWithheldPaths().size(),
        index.getCount(Counter.FILES),
        problems,
        blocked,
        folderWarnings.size() + detector.getProblems().countWarnings(),
        Stream.concat(folderWarnings.stream(), detector.getProblems().streamWarnings())
            .limit(MAX_REPORTED_PATH_COUNT)
            .toList(),
        context.notices().listOpenPaths().entrySet().stream()
            .flatMap(notice ->
                notice.getValue().stream()
                    .map(path -> new DeviceApi.OpenDocument(path, notice.getKey())))
            .toList(),
        claims.listClaims());
  }

  List<BlockedPath> listBlocked(BlockedPath.Kind kind) {
    return streamBlocked().filter(blocked -> blocked.kind() == kind).toList();
  }

  /** Returns the local files and directories that can never be synced, and that no rule ignores. */
  Stream<BlockedPath> streamUnsyncable() {
    // The engine's other notices are those of installs, and so of paths that the index has.
    Stream<BlockedPath> uncaptured =
        engine
            .streamBlocked()
            .filter(blocked -> {
              Entry entry = context.index().getEntry(blocked.path());
              return entry.local() == null && !entry.isLive();
            });
    return Stream.concat(scanner.getDetector().getProblems().streamBlocked(), uncaptured)
        .filter(blocked -> blocked.kind() == BlockedPath.Kind.NOTICE)
        .filter(blocked ->
            Stream.of(false, true)
                .noneMatch(isDirectory ->
                    context.filter().classifyPath(blocked.path(), isDirectory)
                        == PathFilter.Verdict.IGNORED));
  }

  private Stream<BlockedPath> streamBlocked() {
    return Stream.concat(
        Stream.concat(scanner.getDetector().getProblems().streamBlocked(), engine.streamBlocked()),
        UncoveredPaths.streamBlocked(context.filterLoader()));
  }

  private Optional<String> findLostCommitProblem() {
    return context.log().hasLostCommits() && !context.writeAccess().isGranted()
        ? Optional.of(
            "the servers have lost changes that this device shows, so other devices lack them; give this device write access to publish them")
        : Optional.empty();
  }

  private Optional<String> findConfirmationProblem() {
    return context.log().isConfirmationDelayed()
            && !context.index().getMetadata().getUnconfirmedDots().isEmpty()
        ? Optional.of(
            "fewer than 10 reachable servers have changes that this device sent before its index was lost or restored; they count as saved once the servers return or repair them")
        : Optional.empty();
  }

  private Optional<String> findRebuildProblem() {
    return !context.index().getMetadata().isRebuilding()
        ? Optional.empty()
        : Optional.of(
            "existing files are being compared with the grid; they are published after that");
  }

  private Optional<String> findSpaceProblem() {
    return engine
        .streamBlocked()
        .filter(path -> path.kind() == BlockedPath.Kind.NO_SPACE)
        .findAny()
        .map(_ ->
            "the disk is too full for the remaining downloads; free space, or sync fewer directories");
  }
}
