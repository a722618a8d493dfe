package no.flette.grid.backup;

import java.io.IOException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import no.flette.core.DotSet;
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
  public Optional<Milestone> findFinalArchive(long timeMillis) {
    return Optional.ofNullable(indexFinalArchives().floorEntry(timeMillis))
        .map(entry -> describeCopy(entry.getValue()));
  }

  /**
   * Returns why that archive may not be the tree of {@code timeMillis}: the folder was reopened
   * before its next archive, and no run has the changes in between.
   */
  public Optional<String> findGap(long timeMillis) {
    NavigableMap<Long, BackupCatalog.MilestoneCopy> archives = indexFinalArchives();
    Map.Entry<Long, BackupCatalog.MilestoneCopy> previous = archives.floorEntry(timeMillis);
    Map.Entry<Long, BackupCatalog.MilestoneCopy> next = archives.higherEntry(timeMillis);
    if (previous == null || next == null || previous.getKey() == timeMillis) {
      return Optional.empty();
    }
    long retirementMillis = previous.getValue().label().getRetirementMillis();
    return retirementMillis != 0
            && retirementMillis == next.getValue().label().getRetirementMillis()
        ? Optional.empty()
        : Optional.of(
            "the backup lacks the changes between the archives of %s and %s"
                .formatted(
                    Instant.ofEpochMilli(previous.getKey()), Instant.ofEpochMilli(next.getKey())));
  }

  /**
   * Returns whether that archive is not the backup's newest state at {@code timeMillis}: the folder
   * was reopened, and an incomplete run has copied some of its later changes.
   */
  public boolean precedesPartialRun(long timeMillis) {
    return !listLaterRuns(timeMillis).isEmpty();
  }

  /** Returns whether such a run has copied any change. */
  public boolean lacksChangeOfPartialRun(long timeMillis) {
    List<BackupCatalog.Run> runs = listLaterRuns(timeMillis);
    if (runs.isEmpty()) {
      return false;
    }
    int firstIndex = catalog.runs.indexOf(runs.getFirst());
    DotSet earlierDots = firstIndex == 0 ? DotSet.EMPTY : catalog.runs.get(firstIndex - 1).vector();
    return !earlierDots.containsAll(runs.getLast().vector());
  }

  private List<BackupCatalog.Run> listLaterRuns(long timeMillis) {
    NavigableMap<Long, BackupCatalog.MilestoneCopy> archives = indexFinalArchives();
    Long archiveMillis = archives.floorKey(timeMillis);
    Long nextMillis = archives.higherKey(timeMillis);
    return archiveMillis == null || archiveMillis == timeMillis
        ? List.of()
        : catalog.runs.stream()
            .filter(run -> run.wasOpen() && run.timeMillis() > archiveMillis)
            .filter(run -> nextMillis == null || run.timeMillis() < nextMillis)
            .toList();
  }

  private NavigableMap<Long, BackupCatalog.MilestoneCopy> indexFinalArchives() {
    NavigableMap<Long, BackupCatalog.MilestoneCopy> archivesByTime = new TreeMap<>();
    for (BackupCatalog.MilestoneCopy copy : catalog.milestonesById.values()) {
      long archiveMillis = copy.pages().checkpoint().timeMillis();
      if (copy.pages().checkpoint().device().equals(Checkpoints.ADMINISTRATOR_NAME)
          && catalog.runs.stream()
              .allMatch(run -> run.isPartial() || run.timeMillis() < archiveMillis)) {
        archivesByTime.put(archiveMillis, copy);
      }
    }
    return archivesByTime;
  }

  private static Milestone describeCopy(BackupCatalog.MilestoneCopy copy) {
    return Milestone.describeMilestone(copy.pages().checkpoint(), copy.label(), null, null);
  }

  /** Opens the paths of {@code query} in the milestone with the name or ID {@code selector}. */
  public CompletableFuture<MilestoneReader> openReader(
      Scheduler scheduler, String selector, MilestoneReader.Query query) throws IOException {
    Map<Milestone, BackupCatalog.MilestoneCopy> copies = new LinkedHashMap<>();
    for (BackupCatalog.MilestoneCopy copy : catalog.milestonesById.values()) {
      copies.put(describeCopy(copy), copy);
    }
    List<Milestone> candidates =
        copies.keySet().stream().filter(milestone -> milestone.overlapsPath(query.root())).toList();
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
            new MilestoneReader(selected.label(), query, index -> reader.readPage(parsed, index)));
  }
}
