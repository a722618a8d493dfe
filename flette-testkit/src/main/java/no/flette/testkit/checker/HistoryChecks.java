package no.flette.testkit.checker;

import no.flette.testkit.checker.Ancestry.Version;

/**
 * Checks that versions stay listed and restorable for the retention period. A listing identifies a
 * version by its size. The period counts from the save, which precedes every displacement.
 */
final class HistoryChecks {
  private final Plan plan;
  private final Ancestry ancestry;
  private final Report report;

  HistoryChecks(Plan plan, Ancestry ancestry, Report report) {
    this.plan = plan;
    this.ancestry = ancestry;
    this.report = report;
  }

  void checkDevice(DeviceView view, Reachability reachability) {
    NodeHistory device = view.history;
    device.listEvents(Event.HistoryListed.class).forEach(event -> checkListing(view, event));
    device
        .listEvents(Event.VersionRestored.class)
        .forEach(event -> checkRestore(device, reachability, event));
  }

  private void checkListing(DeviceView view, Event.HistoryListed listing) {
    for (Version version : ancestry.listVersions(listing.path())) {
      Version saved = ancestry.listAliases(version).getFirst();
      Operation save = saved.writers.getFirst();
      if (isRetainedSave(saved, listing.timeMillis())
          && save.isComplete()
          && save.acknowledgedMillis()
              < findFirstChangeMillis(saved, listing) - Ancestry.CLOCK_TOLERANCE_MILLIS
          && (version.equals(saved)
              ? !hasFollowedRename(saved)
              : wasSettledAtPath(view, version, listing))) {
        report.addChecks(Promise.RETENTION, 1);
        if (!listing.sizes().contains(getSize(saved))) {
          report.addViolation(
              Promise.RETENTION,
              "the history on %s at %s lacks %s"
                  .formatted(view.history.name, Report.formatTime(listing.timeMillis()), version));
        }
      }
    }
  }

  /**
   * A save that is displaced or renamed before its acknowledgement need not become a version there.
   */
  private long findFirstChangeMillis(Version saved, Event.HistoryListed listing) {
    return saved.displacers.stream()
        .mapToLong(Operation::getStartMillis)
        .reduce(
            Math.min(
                listing.startMillis(),
                ancestry.findFirstDisplacementMillis(saved, saved.writers.getFirst())),
            Math::min);
  }

  /** A save that has followed a concurrent rename is listed under the new path instead. */
  private boolean hasFollowedRename(Version saved) {
    return ancestry.listAliases(saved).stream()
        .anyMatch(alias ->
            alias.hasFollowedRename
                && ancestry.paths.canFollow(saved.key.file(), alias.key.file()));
  }

  /** Returns whether the device showed {@code version} when it had synced every earlier rename. */
  private boolean wasSettledAtPath(DeviceView view, Version version, Event.HistoryListed listing) {
    long renamedMillis =
        ancestry.listRenames(version).stream()
            .filter(rename ->
                rename.getStartMillis() < listing.timeMillis() + Ancestry.CLOCK_TOLERANCE_MILLIS)
            .mapToLong(Operation::acknowledgedMillis)
            .max()
            .orElse(0);
    int scanIndex =
        view.findShowingScans(version)
            .nextSetBit(view.findBindingScan(version.key.file(), renamedMillis));
    return scanIndex >= 0
        && !view.staleScans.get(scanIndex)
        && view.getScanMillis(scanIndex) < listing.startMillis();
  }

  private void checkRestore(
      NodeHistory device, Reachability reachability, Event.VersionRestored restore) {
    report.countOperation("restore");
    boolean isViolation;
    if (restore.error().isEmpty()) {
      isViolation =
          ancestry
              .findVersion(new FileContent(restore.path(), restore.contentId()))
              .filter(version -> !isSave(version) || getSize(version) == restore.size())
              .isEmpty();
    } else {
      isViolation =
          reachability.measureDelayMillis(restore.startMillis(), restore.timeMillis())
                  == restore.timeMillis() - restore.startMillis()
              && ancestry.listVersions(restore.path()).stream()
                  .filter(version -> isRetainedSave(version, restore.timeMillis()))
                  .anyMatch(version -> getSize(version) == restore.size());
    }
    if (isViolation) {
      report.addViolation(Promise.RETENTION, device.name + ": " + restore);
    }
  }

  private boolean isRetainedSave(Version version, long timeMillis) {
    return isSave(version)
        && version.writers.getFirst().getStartMillis() > timeMillis - plan.retentionMillis();
  }

  private static boolean isSave(Version version) {
    return version.writers.getFirst().getKind().isSave();
  }

  private static long getSize(Version version) {
    return version.writers.getFirst().start().size();
  }
}
