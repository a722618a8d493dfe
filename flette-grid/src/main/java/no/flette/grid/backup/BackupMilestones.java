package no.flette.grid.backup;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import no.flette.grid.milestone.Milestone;
import no.flette.grid.milestone.MilestoneReader;
import no.flette.grid.trust.Checkpoints;
import no.flette.platform.Scheduler;

/** The milestones in one folder's backup. They stay there after they have ended on the grid. */
public record BackupMilestones(BackupCatalog catalog) {

  /**
   * Returns the newest archive up to {@code timeMillis} that follows every complete run. No run can
   * read an archived folder's log, so only that archive has the last changes.
   */
  public Optional<Milestone> findFinalArchive(long timeMillis) throws IOException {
    List<Milestone> archives = new ArrayList<>();
    for (BackupCatalog.MilestoneCopy copy : catalog.milestonesById.values()) {
      long archiveMillis = copy.pages().checkpoint().timeMillis();
      if (copy.pages().checkpoint().device().equals(Checkpoints.ADMINISTRATOR_NAME)
          && archiveMillis <= timeMillis
          && catalog.runs.stream()
              .allMatch(run -> run.isPartial() || run.timeMillis() < archiveMillis)) {
        archives.add(
            Milestone.describeMilestone(copy.pages().checkpoint(), copy.label(), null, null));
      }
    }
    return archives.stream().max(Comparator.comparingLong(Milestone::timeMillis));
  }

  /**
   * Returns why {@code archive} may not be the tree of {@code timeMillis}: the folder was archived
   * again later, and no run has its changes in between.
   */
  public Optional<String> findGap(Milestone archive, long timeMillis) throws IOException {
    return findFinalArchive(Long.MAX_VALUE)
        .filter(last -> timeMillis > archive.timeMillis() && !last.id().equals(archive.id()))
        .map(last ->
            "the backup lacks the changes between the archives %s of %s and %s of %s"
                .formatted(
                    archive.id(),
                    Instant.ofEpochMilli(archive.timeMillis()),
                    last.id(),
                    Instant.ofEpochMilli(last.timeMillis())));
  }

  /** Opens the subtree at {@code path} of the milestone with the name or ID {@code selector}. */
  public CompletableFuture<MilestoneReader> openReader(
      Scheduler scheduler, String selector, String path) throws IOException {
    Map<Milestone, BackupCatalog.MilestoneCopy> copies = new LinkedHashMap<>();
    for (BackupCatalog.MilestoneCopy copy : catalog.milestonesById.values()) {
      copies.put(
          Milestone.describeMilestone(copy.pages().checkpoint(), copy.label(), null, null), copy);
    }
    List<Milestone> candidates =
        copies.keySet().stream().filter(milestone -> milestone.overlapsPath(path)).toList();
    BackupCatalog.MilestoneCopy selected;
    try {
      selected =
          Objects.requireNonNull(copies.get(Milestone.selectMilestone(candidates, selector)));
    } catch (IOException error) {
      throw new IOException(
          "%s; the backup has %s"
              .formatted(error.getMessage(), candidates.stream().map(Milestone::name).toList()),
          error);
    }
    HistoryReader reader = new BackupChunks(scheduler, catalog).createReader();
    return reader
        .readHeader(selected.pages())
        .thenApply(parsed ->
            new MilestoneReader(
                selected.label(),
                MilestoneReader.Query.ofSubtree(path),
                index -> reader.readPage(parsed, index)));
  }
}
