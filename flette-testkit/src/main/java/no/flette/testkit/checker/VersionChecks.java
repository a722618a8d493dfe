package no.flette.testkit.checker;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import no.flette.testkit.checker.Ancestry.Version;

/** Checks that each device shows a version while it is live, and stops once it is displaced. */
final class VersionChecks {
  private final Ancestry ancestry;
  private final Map<String, DeviceView> views;

  /** Has no entry for the reader, which starts after the run. */
  private final Map<String, Reachability> reachabilities;

  private final Report report;

  VersionChecks(
      Ancestry ancestry,
      Map<String, DeviceView> views,
      Map<String, Reachability> reachabilities,
      Report report) {
    this.ancestry = ancestry;
    this.views = views;
    this.reachabilities = reachabilities;
    this.report = report;
  }

  void checkVersion(Version version) {
    if (ancestry.listAliases(version).size() == 1) {
      ancestry.listInexactOperations(version).stream()
          .filter(operation -> operation.getKind() == OperationKind.RESOLVE)
          .filter(resolution ->
              wasUnreachable(version, resolution) || isShownAfter(version, resolution))
          .forEach(version.concurrentResolutions::add);
    }
    for (Operation writer : version.writers) {
      if (!version.hasFollowedRename
          && writer.isCertainWrite()
          && writer.acknowledgedMillis() != Long.MAX_VALUE) {
        checkPresence(version, writer);
      }
    }
    Stream.concat(
            findFinalDisplacer(version).stream(),
            version.skippedRename.filter(Operation::hasBase).stream())
        .min(Comparator.comparingLong(Operation::acknowledgedMillis))
        .ifPresent(displacer -> checkAbsence(version, displacer));
  }

  /** Returns whether one of the two devices was offline from the save until the call had ended. */
  private boolean wasUnreachable(Version version, Operation resolution) {
    Operation save = version.writers.getFirst();
    long startMillis = save.getStartMillis() - Ancestry.CLOCK_TOLERANCE_MILLIS;
    long endMillis = resolution.endMillis() + Ancestry.CLOCK_TOLERANCE_MILLIS;
    return save.getKind().isSave()
        && !save.device().equals(resolution.device())
        && (getView(save).history.wasOfflineThroughout(startMillis, endMillis)
            || getView(resolution).history.wasOfflineThroughout(startMillis, endMillis));
  }

  /** A version with a single write that the resolver shows after its next sync was not replaced. */
  private boolean isShownAfter(Version version, Operation resolution) {
    if (!resolution.hasBase()
        || !version.writers.getFirst().hasBase()
        || !ancestry.listRepeatedWriters(version).isEmpty()) {
      return false;
    }
    DeviceView view = getView(resolution);
    BitSet showingScans = view.findShowingScans(version);
    showingScans.andNot(view.staleScans);
    return showingScans.length()
        > view.findBindingScan(version.key.file(), resolution.acknowledgedMillis());
  }

  private void checkPresence(Version version, Operation writer) {
    List<Promise> promises = new ArrayList<>(List.of(Promise.P1));
    if (wasOffline(writer)) {
      promises.add(Promise.P6);
    }
    promises.forEach(promise -> report.addChecks(promise, 1));
    long displacedMillis = ancestry.findFirstDisplacementMillis(version, writer);
    long undoMillis =
        writer.getKind() == OperationKind.RENAME_DIRECTORY
            ? ancestry.paths.findUndoMillis(writer)
            : Long.MAX_VALUE;
    List<String> lackingDevices = new ArrayList<>();
    for (DeviceView view : views.values()) {
      BitSet showingScans = new BitSet();
      for (Version alias : ancestry.listAliases(version)) {
        BitSet aliasScans = view.findShowingScans(alias);
        if (writer.getKind().isRename() && writer.displaced().contains(alias.key)) {
          aliasScans.and(view.findScans(alias.key.file(), undoMillis, Long.MAX_VALUE));
        }
        showingScans.or(aliasScans);
      }
      // A scan is not atomic, so one scan can miss a version that moves to another name.
      int endIndex =
          NodeHistory.findFirst(
              view.scans,
              scan -> scan.timeMillis() + Ancestry.CLOCK_TOLERANCE_MILLIS >= displacedMillis);
      BitSet acceptedScans = (BitSet) showingScans.clone();
      acceptedScans.or(view.staleScans);
      int gapIndex =
          acceptedScans.nextClearBit(
              view.findBindingScan(version.key.file(), writer.acknowledgedMillis()));
      while (acceptedScans.get(gapIndex + 1)) {
        gapIndex = acceptedScans.nextClearBit(gapIndex + 1);
      }
      if (gapIndex + 1 < endIndex) {
        lackingDevices.add(
            view.history.name + " at " + Report.formatTime(view.getScanMillis(gapIndex)));
      }
      int shownIndex =
          showingScans.nextSetBit(
              NodeHistory.findFirst(
                  view.scans, scan -> scan.timeMillis() >= writer.acknowledgedMillis()));
      long visibleMillis =
          Math.min(
              displacedMillis, view.getScanMillis(shownIndex < 0 ? view.scans.size() : shownIndex));
      checkDelay(view, writer, visibleMillis, promises, () -> "show " + version);
    }
    if (!lackingDevices.isEmpty()) {
      report.addViolation(
          classifyLoss(version, writer, lackingDevices.size()),
          "%s is missing after a sync, although nobody had displaced it, on %s"
              .formatted(version, lackingDevices));
    }
  }

  private void checkAbsence(Version version, Operation displacer) {
    Promise promise = displacer.isEdit() ? Promise.P2 : Promise.P4;
    report.addChecks(promise, 1);
    // A concurrent rename can be acknowledged after the change that follows it.
    Operation writer = version.writers.getFirst();
    Operation lastCause =
        !version.displacers.contains(displacer)
                && writer.acknowledgedMillis() > displacer.acknowledgedMillis()
            ? writer
            : displacer;
    List<String> showingDevices = new ArrayList<>();
    for (DeviceView view : views.values()) {
      BitSet showingScans = view.findShowingScans(version);
      showingScans.andNot(view.staleScans);
      if (!showingScans.isEmpty()) {
        showingScans.andNot(findEarlierNameScans(view, version, displacer));
      }
      int staleIndex =
          showingScans.nextSetBit(
              view.findBindingScan(version.key.file(), lastCause.acknowledgedMillis()));
      if (staleIndex >= 0) {
        showingDevices.add(
            "%s at %s to %s"
                .formatted(
                    view.history.name,
                    Report.formatTime(view.getScanMillis(staleIndex)),
                    Report.formatTime(view.getScanMillis(showingScans.length() - 1))));
      } else if (!showingScans.isEmpty()) {
        long goneMillis = view.getScanMillis(showingScans.length());
        checkDelay(view, lastCause, goneMillis, List.of(promise), () -> "remove " + version);
      }
    }
    if (!showingDevices.isEmpty()) {
      report.addViolation(
          promise,
          "%s was displaced by %s, but is shown after a sync on %s"
              .formatted(version, displacer, showingDevices));
    }
  }

  /**
   * Returns the scans that may show {@code version} under the name that its directory had before a
   * rename, while the content is live under another name. A rename that is concurrent with {@code
   * displacer} keeps the files before it renames the directory, and a later delete undoes it.
   */
  private BitSet findEarlierNameScans(DeviceView view, Version version, Operation displacer) {
    List<Operation> renames =
        Stream.concat(version.displacers.stream(), version.skippedRename.stream())
            .filter(operation -> operation.getKind() == OperationKind.RENAME_DIRECTORY)
            .toList();
    BitSet scans = new BitSet();
    if (renames.isEmpty()) {
      return scans;
    }
    long deadMillis =
        ancestry.listAliases(version).stream()
            .filter(alias -> !alias.hasFollowedRename)
            .mapToLong(alias ->
                findFinalDisplacer(alias).map(Operation::acknowledgedMillis).orElse(Long.MAX_VALUE))
            .max()
            .orElse(Long.MIN_VALUE);
    boolean isDeleted = !displacer.isEdit() || ancestry.isDeletedLater(displacer.start().id());
    String path = version.key.file();
    for (Operation rename : renames) {
      if (isDeleted && !rename.equals(displacer)) {
        scans.or(view.findScans(path, rename.getStartMillis(), rename.acknowledgedMillis()));
      }
      scans.or(view.findScans(path, ancestry.paths.findUndoMillis(rename), deadMillis));
    }
    return scans;
  }

  private void checkDelay(
      DeviceView view,
      Operation operation,
      long visibleMillis,
      List<Promise> promises,
      Supplier<String> describeChange) {
    Reachability reachability = reachabilities.get(view.history.name);
    if (reachability == null || visibleMillis < operation.acknowledgedMillis()) {
      return;
    }
    report.addDelivery(
        Delivery.measureDelivery(
            view.history,
            reachability,
            operation.acknowledgedMillis(),
            visibleMillis,
            describeChange),
        promises);
  }

  /** Returns the operation after whose acknowledgement no write of {@code version} is live. */
  private Optional<Operation> findFinalDisplacer(Version version) {
    Comparator<Operation> byAcknowledgement =
        Comparator.comparingLong(Operation::acknowledgedMillis);
    List<Operation> firstDisplacers = new ArrayList<>();
    Set<Operation> writers = new HashSet<>(version.writers);
    writers.addAll(ancestry.listRepeatedWriters(version));
    writers.addAll(ancestry.listChoicesAgainstDelete(version));
    writers.addAll(ancestry.listOwnerRenamesAgainstDelete(version));
    for (Operation writer : writers) {
      Optional<Operation> first =
          ancestry.listCertainDisplacers(version).stream()
              .filter(Operation::hasBase)
              .filter(displacer -> displacer.acknowledgedMillis() != Long.MAX_VALUE)
              .filter(displacer ->
                  ancestry.listAliases(version).stream()
                      .noneMatch(alias -> getView(displacer).isDuplicateRemoval(alias, displacer)))
              .filter(displacer -> hasSeenWrite(displacer, version, writer))
              .min(byAcknowledgement);
      if (first.isEmpty()) {
        return first;
      }
      firstDisplacers.add(first.get());
    }
    return firstDisplacers.stream().max(byAcknowledgement);
  }

  /** Content does not show which of its writes was seen, but every later one replaces the first. */
  private boolean hasSeenWrite(Operation displacer, Version version, Operation writer) {
    if (writer.equals(version.writers.getFirst())
        || (writer.isComplete()
            && writer.device().equals(displacer.device())
            && writer.getStartMillis() < displacer.getStartMillis())) {
      return true;
    }
    DeviceView view = getView(displacer);
    int scanIndex = view.findBindingScan(version.key.file(), writer.acknowledgedMillis());
    return scanIndex < view.scans.size()
        && view.getScanMillis(scanIndex) < displacer.getStartMillis();
  }

  private DeviceView getView(Operation operation) {
    return Objects.requireNonNull(views.get(operation.device()), operation.device());
  }

  private boolean wasOffline(Operation operation) {
    Reachability reachability = reachabilities.get(operation.device());
    return reachability != null && !reachability.isReachable(operation.endMillis());
  }

  /** Blames the first operation on the path that was not acknowledged before the lost write. */
  private Promise classifyLoss(Version version, Operation writer, int lackingDeviceCount) {
    if (lackingDeviceCount < views.size()
        && views.values().stream()
            .filter(view -> reachabilities.containsKey(view.history.name))
            .allMatch(view -> view.finalFiles.containsValue(version))) {
      return lackingDeviceCount == 1 && isMissingOnReader(version) ? Promise.P1 : Promise.P5;
    }
    return views.values().stream()
        .flatMap(view -> view.history.operations.stream())
        .filter(
            other -> !other.equals(writer) && other.acknowledgedMillis() > writer.getStartMillis())
        .filter(other -> FileNames.isWithin(version.key.file(), other.start().path()))
        .min(Comparator.comparingLong(Operation::getStartMillis))
        .map(other -> other.isEdit() ? Promise.P3 : Promise.P4)
        .orElse(wasOffline(writer) ? Promise.P6 : Promise.P1);
  }

  private boolean isMissingOnReader(Version version) {
    return views.values().stream().anyMatch(view -> !view.finalFiles.containsValue(version));
  }
}
