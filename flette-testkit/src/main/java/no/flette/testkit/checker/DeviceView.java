package no.flette.testkit.checker;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import no.flette.testkit.checker.Ancestry.Version;
import no.flette.testkit.checker.Event.Scanned;
import no.flette.testkit.checker.Event.Synced;

/** Which versions one device showed in which scans. */
final class DeviceView {
  /** The scans from {@code firstIndex} to before {@code endIndex} show one file. */
  private record Span(String file, int firstIndex, int endIndex) {}

  private record OpenSpan(Version version, int firstIndex) {}

  final NodeHistory history;
  final List<Scanned> scans;

  /** The version of each file in the last scan. */
  final Map<String, Version> finalFiles = new TreeMap<>();

  /** The scans of a working copy that a user has restored, removed or deselected since its sync. */
  final BitSet staleScans = new BitSet();

  private final Ancestry ancestry;
  private final List<Synced> barriers;
  private final Map<Version, List<Span>> spansByVersion = new HashMap<>();

  /** Reports each file that no operation explains to {@code report}. */
  DeviceView(NodeHistory history, Ancestry ancestry, Report report) {
    this.history = history;
    this.ancestry = ancestry;
    this.scans = history.listEvents(Scanned.class);
    this.barriers = NodeHistory.keepAscendingStarts(history.listEvents(Synced.class));
    Map<String, OpenSpan> openSpans = new HashMap<>();
    for (int index = 0; index < scans.size(); index++) {
      Scanned scan = scans.get(index);
      int scanIndex = index;
      for (var files : List.of(scan.removed(), scan.changed().keySet())) {
        for (String file : files) {
          OpenSpan span = openSpans.remove(file);
          if (span != null) {
            closeSpan(file, span, index);
          }
        }
      }
      report.addChecks(Promise.INTEGRITY, scan.changed().size());
      scan.changed()
          .forEach((file, contentId) -> {
            Optional<Version> version = ancestry.findVersion(new FileContent(file, contentId));
            if (version.isPresent()) {
              openSpans.put(file, new OpenSpan(version.get(), scanIndex));
            } else if (file.startsWith(FileNames.SECRET_PREFIX + history.name)) {
              report.addChecks(Promise.NO_LEAK, 1);
            } else {
              report.addViolation(
                  file.startsWith(FileNames.SECRET_PREFIX) ? Promise.NO_LEAK : Promise.INTEGRITY,
                  "%s shows %s at %s, which nobody wrote there, at %s"
                      .formatted(
                          history.name, contentId, file, Report.formatTime(scan.timeMillis())));
            }
          });
    }
    for (NodeHistory.Interval interval : history.listStaleIntervals()) {
      staleScans.set(
          NodeHistory.findFirst(scans, scan -> scan.timeMillis() >= interval.startMillis()),
          NodeHistory.findFirst(scans, scan -> scan.startMillis() > interval.endMillis()));
    }
    openSpans.forEach((file, span) -> {
      closeSpan(file, span, scans.size());
      finalFiles.put(file, span.version());
    });
    history.operations.forEach(this::addPossibleWrites);
  }

  /** Returns the indices of the scans that show {@code version} under any name. */
  BitSet findShowingScans(Version version) {
    BitSet indices = new BitSet();
    spansByVersion
        .getOrDefault(version, List.of())
        .forEach(span -> indices.set(span.firstIndex(), span.endIndex()));
    return indices;
  }

  /**
   * Returns the first scan that must reflect a change to {@code path} that was acknowledged at
   * {@code acknowledgedMillis}: the one after the next {@code wait --until synced}. A wait does not
   * count if the device worked on the path meanwhile or a full disk blocked the path, because
   * neither open files nor blocked downloads are awaited.
   */
  int findBindingScan(String path, long acknowledgedMillis) {
    int firstIndex =
        NodeHistory.findFirst(
            barriers,
            wait -> wait.startMillis() - Ancestry.CLOCK_TOLERANCE_MILLIS > acknowledgedMillis);
    for (Synced barrier : barriers.subList(firstIndex, barriers.size())) {
      if (!isPathInUse(path, barrier) && !isBlockedByFullDisk(path, barrier)) {
        return NodeHistory.findFirst(scans, scan -> scan.startMillis() > barrier.timeMillis());
      }
    }
    return scans.size();
  }

  /** Returns the scans from {@code startMillis} to before {@link #findBindingScan}. */
  BitSet findScans(String path, long startMillis, long acknowledgedMillis) {
    int firstIndex =
        NodeHistory.findFirst(
            scans, scan -> scan.timeMillis() + Ancestry.CLOCK_TOLERANCE_MILLIS >= startMillis);
    BitSet indices = new BitSet();
    indices.set(firstIndex, Math.max(firstIndex, findBindingScan(path, acknowledgedMillis)));
    return indices;
  }

  /**
   * Returns whether {@code operation} may have removed only a second file of {@code version}. A
   * conflict copy that takes over the path is installed there before the copy is removed. Only the
   * scan that the recorder takes right after the operation counts as evidence. A resolution
   * replaces versions, whichever files show them.
   */
  boolean isDuplicateRemoval(Version version, Operation operation) {
    int index = NodeHistory.findFirst(scans, scan -> scan.startMillis() >= operation.endMillis());
    return operation.getKind() != OperationKind.RESOLVE
        && !operation.displaced().contains(version.key)
        && operation.displaced().stream().anyMatch(copy -> copy.toVersionKey().equals(version.key))
        && isShownAsMainFile(version, index, index);
  }

  /** Returns the end of scan {@code index}, or of the last scan if there are fewer. */
  long getScanMillis(int index) {
    return scans.get(Math.min(index, scans.size() - 1)).timeMillis();
  }

  /**
   * Removing one version of a conflict is a choice, which keeps the others that are on the disk.
   */
  private void addPossibleWrites(Operation operation) {
    int firstIndex =
        NodeHistory.findFirst(scans, scan -> scan.timeMillis() >= operation.getStartMillis());
    int lastIndex =
        NodeHistory.findFirst(scans, scan -> scan.startMillis() >= operation.acknowledgedMillis());
    int nextIndex =
        NodeHistory.findFirst(scans, scan -> scan.startMillis() >= operation.endMillis());
    for (FileContent displaced : operation.displaced()) {
      boolean isCopy = FileNames.isCopy(displaced.file());
      if (operation.getKind() == OperationKind.RENAME && !isCopy) {
        ancestry.listVersions(displaced.file()).stream()
            .filter(version -> isShownAsCopy(version, firstIndex - 1, firstIndex))
            .forEach(version -> version.ownerRenames.add(operation));
      }
      if (!(isCopy || operation.getKind() == OperationKind.DELETE)
          || operation.getKind() == OperationKind.RENAME_DIRECTORY
          || operation.getKind() == OperationKind.RESOLVE) {
        continue;
      }
      ancestry.listVersions(FileNames.getOriginalPath(displaced.file())).stream()
          .flatMap(version -> ancestry.listAliases(version).stream())
          .distinct()
          .filter(version -> isShownAsCopy(version, firstIndex - 1, nextIndex))
          .filter(version ->
              operation.displaced().stream()
                  .noneMatch(file -> file.contentId().equals(version.key.contentId())))
          .forEach(version -> version.choices.add(operation));
      for (Version main : listMainCandidates(displaced, lastIndex)) {
        if (isCopy
            && isShownAsMainFile(main, firstIndex, lastIndex)
            && (!main.key.contentId().equals(displaced.contentId())
                || isDuplicateRemoval(main, operation))) {
          main.possibleWriters.add(operation);
        }
      }
    }
  }

  /**
   * Returns the versions at the path of {@code copy}, and at the names to which they have moved. A
   * device applies a rename to the main file and to its copies in separate steps.
   */
  private List<Version> listMainCandidates(FileContent copy, int lastIndex) {
    return ancestry.listVersions(FileNames.getOriginalPath(copy.file())).stream()
        .filter(version -> isShownAsMainFile(version, 0, lastIndex))
        .flatMap(version -> ancestry.listAliases(version).stream())
        .toList();
  }

  private boolean isShownAsMainFile(Version version, int firstIndex, int lastIndex) {
    return streamShownFiles(version, firstIndex, lastIndex).anyMatch(version.key.file()::equals);
  }

  private boolean isShownAsCopy(Version version, int firstIndex, int lastIndex) {
    return streamShownFiles(version, firstIndex, lastIndex).anyMatch(FileNames::isCopy);
  }

  private Stream<String> streamShownFiles(Version version, int firstIndex, int lastIndex) {
    return spansByVersion.getOrDefault(version, List.of()).stream()
        .filter(span -> span.firstIndex() <= lastIndex && firstIndex < span.endIndex())
        .map(Span::file);
  }

  private boolean isPathInUse(String path, Synced barrier) {
    String origin = ancestry.paths.findOrigin(path);
    List<Operation> operations = history.operations;
    int firstIndex =
        NodeHistory.findFirst(operations, item -> item.endMillis() >= barrier.startMillis());
    return operations.subList(firstIndex, operations.size()).stream()
        .takeWhile(operation -> operation.getStartMillis() <= barrier.timeMillis())
        .anyMatch(operation -> ancestry.canAffect(operation, origin));
  }

  /** A truncated list can hide any path. A blocked download has the P5 limit for its retry. */
  private boolean isBlockedByFullDisk(String path, Synced barrier) {
    boolean isTruncated = barrier.blockedCount() > barrier.blocked().size();
    return history.hasFullDisk(barrier.timeMillis() - Delivery.LIMIT_MILLIS, barrier.timeMillis())
        && barrier.blocked().stream()
            .filter(blocked -> blocked.reason().contains("No space left on device"))
            .anyMatch(blocked -> isTruncated || FileNames.isWithin(path, blocked.path()));
  }

  private void closeSpan(String file, OpenSpan span, int endIndex) {
    spansByVersion
        .computeIfAbsent(span.version(), _ -> new ArrayList<>())
        .add(new Span(file, span.firstIndex(), endIndex));
  }
}
