package no.flette.testkit.checker;

import java.util.List;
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

  void checkDevice(NodeHistory device, Reachability reachability) {
    device.listEvents(Event.HistoryListed.class).forEach(event -> checkListing(device, event));
    device
        .listEvents(Event.VersionRestored.class)
        .forEach(event -> checkRestore(device, reachability, event));
  }

  private void checkListing(NodeHistory device, Event.HistoryListed listing) {
    for (Version version : listRetainedSaves(listing.path(), listing.timeMillis())) {
      Operation save = version.writers.getFirst();
      // A save that is displaced before its acknowledgement need not become a version.
      long limitMillis =
          Math.min(listing.startMillis(), ancestry.findFirstDisplacementMillis(version, save));
      // One that has followed a concurrent rename is listed under the new path.
      if (save.isComplete()
          && ancestry.listAliases(version).stream()
              .noneMatch(alias ->
                  alias.hasFollowedRename
                      && ancestry.paths.canFollow(version.key.file(), alias.key.file()))
          && save.acknowledgedMillis() < limitMillis - Ancestry.CLOCK_TOLERANCE_MILLIS) {
        report.addChecks(Promise.RETENTION, 1);
        if (!listing.sizes().contains(getSize(version))) {
          report.addViolation(
              Promise.RETENTION,
              "the history on %s at %s lacks %s"
                  .formatted(device.name, Report.formatTime(listing.timeMillis()), version));
        }
      }
    }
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
              && listRetainedSaves(restore.path(), restore.timeMillis()).stream()
                  .anyMatch(version -> getSize(version) == restore.size());
    }
    if (isViolation) {
      report.addViolation(Promise.RETENTION, device.name + ": " + restore);
    }
  }

  private List<Version> listRetainedSaves(String path, long timeMillis) {
    return ancestry.listVersions(path).stream()
        .filter(version -> isSave(version) && !version.hasFollowedRename)
        .filter(version ->
            version.writers.getFirst().getStartMillis() > timeMillis - plan.retentionMillis())
        .toList();
  }

  private static boolean isSave(Version version) {
    return version.writers.getFirst().getKind().isSave();
  }

  private static long getSize(Version version) {
    return version.writers.getFirst().start().size();
  }
}
