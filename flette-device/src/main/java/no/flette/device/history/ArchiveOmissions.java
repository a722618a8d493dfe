package no.flette.device.history;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.grid.milestone.MilestoneReader;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Scheduler;

/**
 * Finds the files of an archive that a tree from later, partial backup runs lacks. Those runs need
 * not have the changes that preceded the archive.
 */
final class ArchiveOmissions {
  private final String root;
  private final String archiveId;
  private DotSet restoredDots = DotSet.EMPTY;
  private DotSet outsideDots = DotSet.EMPTY;

  ArchiveOmissions(String root, String archiveId) {
    this.root = root;
    this.archiveId = archiveId;
  }

  /** Records one page of the whole folder's tree. */
  void addPage(Map<String, List<Version>> versionsByPath) {
    List<Dot> inside = new ArrayList<>();
    List<Dot> outside = new ArrayList<>();
    versionsByPath.forEach((path, versions) ->
        versions.stream()
            .map(Version::dot)
            .forEach((PathKeys.isWithin(path, root) ? inside : outside)::add));
    restoredDots = restoredDots.computeUnion(DotSet.ofDots(inside));
    outsideDots = outsideDots.computeUnion(DotSet.ofDots(outside));
  }

  /**
   * Reports as skipped each file of {@code archive} that {@code run} has not restored, unless a
   * later change has replaced it.
   *
   * @param readDots the changes from which the tree was computed
   */
  CompletableFuture<Void> reportFiles(
      Scheduler scheduler, MilestoneReader archive, DotSet readDots, RestoreRun run) {
    DotSet expectedDots = readDots.computeDifference(outsideDots).computeUnion(restoredDots);
    IOException reason =
        new IOException(
            "the partial runs lack its archived version here; --milestone %s restores that"
                .formatted(archiveId));
    return AsyncLoop.repeatStep(
        scheduler,
        () ->
            archive
                .readBatch()
                .thenApply(batch -> {
                  batch.forEach((path, versions) -> {
                    if (versions.stream()
                        .anyMatch(version ->
                            !(version.item() instanceof Item.Directory)
                                && !expectedDots.containsDot(version.dot()))) {
                      run.skipAddedPath(path, reason);
                    }
                  });
                  return !batch.isEmpty();
                }));
  }
}
