package no.flette.device.engine;

import java.time.Duration;
import java.util.Objects;
import java.util.stream.Stream;
import no.flette.core.MoveRules;
import no.flette.core.PathKeys;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.publish.Draft;
import no.flette.device.reconcile.RebuildPhase;
import no.flette.device.reconcile.Step;
import no.flette.device.reconcile.WaitCondition;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Publishes a deleted directory that only its children imply, when a user removes one of them and
 * leaves the directory. It would otherwise vanish with its last child (I10).
 */
record SurvivingDirectories(EngineState state, FolderIndex index) {
  /** After this long the delete goes first, and other devices may remove the directory briefly. */
  private static final Duration PUBLICATION_TIMEOUT = Duration.ofSeconds(3);

  /**
   * Returns the wait of a stored delete, and of its rename's other half, for the parent's version.
   */
  Step.@Nullable Wait prepareSeal(PathTask task) {
    PathTask removal =
        Stream.concat(Stream.of(task), Stream.ofNullable(task.getChange().partner))
            .filter(this::deletesLiveVersion)
            .findFirst()
            .orElse(null);
    if (removal == null
        || state.context().hasElapsed(task.getChange().getStateStartNanos(), PUBLICATION_TIMEOUT)) {
      return null;
    }
    publishParent(removal.path, removal.getChange().generation);
    Entry parent = index.getEntry(PathKeys.getParent(removal.path));
    LocalFile row = findImpliedRow(parent);
    return row == null
        ? null
        : new Step.Wait(WaitCondition.SETTLING, ReusedDirectories.POLL_INTERVAL);
  }

  /** Call when a user has deleted or moved the entry at {@code path}. */
  void publishParent(String path, long generation) {
    String directory = PathKeys.getParent(path);
    LocalFile row = findImpliedRow(index.getEntry(directory));
    if (row != null && !row.isUnpublished() && !state.table().isSwapping(directory)) {
      state.republishFile(directory, Lane.INTERACTIVE, generation);
    }
  }

  /**
   * Returns the row of a present directory without a version, unless a rename has left it behind.
   */
  private @Nullable LocalFile findImpliedRow(Entry entry) {
    LocalFile row = entry.getMain();
    return row != null
            && row.isDirectory()
            && row.version() == null
            && !row.isRemoved()
            && entry.getLive().isEmpty()
            && state.rebuild().scope().getPhase(entry.path()) == RebuildPhase.DONE
            && state.context().filter().classifyEntry(entry) == PathFilter.Verdict.SYNCED
            && !isVacated(entry.path())
        ? row
        : null;
  }

  /** Like a follow-up, ignores the vacancies at and above the nearest live directory. */
  private boolean isVacated(String directory) {
    for (String path = directory;
        !MoveRules.hasDirectory(index, path);
        path = PathKeys.getParent(path)) {
      if (index.getMoves().vacatedPaths().findVacancy(path) != null) {
        return true;
      }
    }
    return false;
  }

  /** The delete of a replaced version may be concurrent with that of the directory. */
  private boolean deletesLiveVersion(PathTask task) {
    Draft draft = Objects.requireNonNull(task.getChange().draft);
    if (draft.item() != null || draft.spooled() != null) {
      return false;
    }
    Entry entry = index.getEntry(task.path);
    LocalFile file = entry.getMain();
    return file != null
        && file.presence() != LocalFile.Presence.UNSHARED
        && entry.getLive().stream().anyMatch(version -> file.base().containsDot(version.dot()));
  }
}
