package no.flette.device.engine;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import no.flette.core.DotSet;
import no.flette.core.FileState;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.index.MergedMoves;
import no.flette.device.publish.Draft;
import no.flette.device.publish.SubstituteRules;
import no.flette.device.reconcile.DeleteRules;
import no.flette.device.reconcile.LocalState;
import no.flette.device.reconcile.PublishFacts;
import no.flette.device.work.FolderContext;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;

/** Lets the main file of a conflict decide what a user's change of one of its copies means. */
record CopyOwners(EngineState state) {
  private record Probe(String path, String diskPath, LocalFile row) {}

  private record Change(Probe probe, boolean isAbsent) {}

  /**
   * Returns the path of the main file beside {@code copy}, which may have been renamed without it.
   */
  String findOwnerPath(LocalFile copy) {
    FolderIndex index = state.context().index();
    String ownerPath = Objects.requireNonNull(copy.copy()).ownerPath();
    FileState file =
        copy.version() == null ? null : index.findFile(copy.version().getFileId(ownerPath));
    // The copy's file can also have moved alone, to a main file that its user never saw beside it.
    FileState mainFile = file == null ? null : new MergedMoves(index).findShownFile(file.getPath());
    // A colleague who rejects the main file and renames the copy's leaves the former where it is.
    LocalFile main = index.getEntry(ownerPath).getMain();
    boolean isMainRejected =
        main != null
            && main.version() != null
            && new MergedMoves(index).findShownFile(ownerPath) == null;
    return file != null
            && mainFile != null
            && (!isMainRejected || mainFile.isMovedBy(state.context().deviceName()))
            && mainFile.listLocations().stream()
                .anyMatch(location -> FileState.getMove(location).sourcePath().equals(ownerPath))
            && !file.getPath().equals(new MergedMoves(index).findTarget(ownerPath))
        ? file.getPath()
        : ownerPath;
  }

  /**
   * Returns the copies of {@code entry}, and those that its rename has left at its former paths.
   */
  List<String> listCopyPaths(Entry entry) {
    FolderIndex index = state.context().index();
    return Stream.concat(
            entry.copyPaths().stream(),
            entry.placement().sourcePaths().stream()
                .flatMap(source -> index.getEntry(source).copyPaths().stream())
                .filter(path -> findOwnerPath(getRow(path)).equals(entry.path())))
        .toList();
  }

  /** Returns the copies that {@code owner} replaces, and whose new names are not committed yet. */
  Stream<PathTask> streamRenamedCopies(Entry owner) {
    LocalFile main = owner.getMain();
    return main == null || !main.replacesCopies()
        ? Stream.empty()
        : listCopyPaths(owner).stream()
            .filter(
                path -> getRow(path).isRemoved() && main.base().containsAll(getRow(path).base()))
            .map(state.table()::findTask)
            .filter(Objects::nonNull);
  }

  /**
   * Returns whether full servers have rejected the new name of a copy that {@code owner} replaces.
   * If {@code draft} is no save, its record may be a delete of that version, which they accept.
   */
  boolean hasRejectedNewName(Entry owner, @Nullable Draft draft) {
    LocalFile main = owner.getMain();
    Item item = draft == null ? null : draft.item();
    return main != null
        && item != null
        && main.snapshot().hasContentOf(item)
        && streamRenamedCopies(owner)
            .flatMap(copy -> Stream.ofNullable(copy.change == null ? null : copy.change.partner))
            .anyMatch(target ->
                target.getChange().isGridFull
                    && !target.isExempt
                    && !target.path.equals(owner.path()));
  }

  PublishFacts.Owner classifyOwner(LocalFile copy) {
    String ownerPath = findOwnerPath(copy);
    PathTask task = state.table().findTask(ownerPath);
    if (task != null
        && (task.status != PathTask.Status.IDLE
            || state.suspensions().containsPath(ownerPath)
            || (task.change != null && task.change.draft != null))) {
      return PublishFacts.Owner.CHANGING;
    }
    return canReplaceCopy(ownerPath, copy)
        ? PublishFacts.Owner.OTHER_VERSION
        : PublishFacts.Owner.NO_OTHER_VERSION;
  }

  /** Makes the main file the successor of the version of the copy at the path of {@code task}. */
  void replaceCopy(PathTask task) {
    LocalFile copy = getRow(task.path);
    String ownerPath = findOwnerPath(copy);
    PathTask owner = state.table().requestRead(ownerPath, task.lane, task.getChange().generation);
    LocalFile main = getRow(ownerPath).addCopyBase(copy.base());
    // A plain resolution is published even if no version is live, unlike a substitute.
    state
        .table()
        .setRow(
            owner,
            isRenamedWithoutMove(ownerPath, copy) ? main.markUnpublished(main.base()) : main);
    // The main file now has the choice, which the copy must not repeat after that is published.
    state.table().setRow(task, copy.withChosenBase(copy.base()));
  }

  /**
   * Does so for an edited or renamed copy, whose new file is about to be sealed. A save of the main
   * file keeps a version under its name by itself.
   */
  void replaceChangedCopy(PathTask task) {
    LocalFile copy = state.context().index().getEntry(task.path).local();
    PathTask partner = task.getChange().partner;
    if (copy == null || !copy.isConflictCopy()) {
      return;
    }
    Draft draft = Objects.requireNonNull(task.getChange().draft);
    String ownerPath = findOwnerPath(copy);
    PathTask owner = state.table().findTask(ownerPath);
    boolean isOwnerChanging =
        state.table().isSwapping(ownerPath)
            || state.suspensions().containsPath(ownerPath)
            || state.spool().findOldest(ownerPath) != null
            || (owner != null && owner.change != null && owner.change.isModified);
    if ((draft.item() != null || partner != null)
        && draft.findDisplacedBase() == null
        && !isOwnerChanging
        && canReplaceCopy(ownerPath, copy)
        && !getRow(ownerPath).isWithheld()) {
      replaceCopy(task);
      Objects.requireNonNull(state.table().findTask(ownerPath)).getChange().copyTargetPath =
          Objects.requireNonNullElse(partner, task).path;
    }
  }

  /**
   * Marks the vanished and edited copies of the files that {@code tasks} have read. A copy that
   * changed before a save has not chosen that save, however late its scan is.
   */
  CompletableFuture<Void> markAbsentCopies(Lane lane, List<PathTask> tasks) {
    FolderContext context = state.context();
    FolderIndex index = context.index();
    List<Probe> probes =
        tasks.stream()
            .flatMap(task -> index.getEntry(task.path).copyPaths().stream())
            .map(path -> new Probe(path, index.getDiskPath(path), getRow(path)))
            .filter(this::canMarkChanged)
            .toList();
    if (probes.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return FolderContext.recoverFromFailure(
        context
            .getScheduler()
            .offloadWork(lane, () -> listChangedCopies(probes))
            .thenAccept(changes ->
                changes.stream()
                    .filter(change -> canMarkChanged(change.probe()))
                    .forEach(change -> markChanged(change, lane))),
        _ ->
            probes.forEach(
                probe -> state.scans().scanPath(probe.path(), lane, context.getGeneration())));
  }

  /**
   * Records that the copies at {@code copyPaths} were changed while the main file was {@code
   * previous}, so that their user has chosen no later version.
   *
   * @param previous null if there was no main file
   */
  void markEarlierChanges(@Nullable LocalFile previous, List<String> copyPaths) {
    for (String path : copyPaths) {
      LocalFile copy = state.context().index().getEntry(path).local();
      if (copy != null && copy.isConflictCopy() && !copy.hasChosenBase()) {
        DotSet ownerBase = previous == null ? DotSet.EMPTY : previous.getOwnBase();
        state
            .table()
            .setRow(path, copy.withChosenBase(ownerBase.isEmpty() ? copy.base() : ownerBase));
      }
    }
  }

  private List<Change> listChangedCopies(List<Probe> probes) throws IOException {
    FileSystem fileSystem = state.context().getFileSystem();
    List<Change> changes = new ArrayList<>();
    for (Probe probe : probes) {
      FileStat stat = fileSystem.statPath(probe.diskPath());
      if (stat == null
          ? fileSystem.statPath(PathKeys.getParent(probe.diskPath())) != null
          : !probe.row().snapshot().hasSizeAndTimeOf(stat)) {
        changes.add(new Change(probe, stat == null));
      }
    }
    state.context().workingCopy().verifyRoot();
    return changes;
  }

  private boolean canMarkChanged(Probe probe) {
    return probe.row().equals(state.context().index().getEntry(probe.path()).local())
        && probe.row().isConflictCopy()
        && !probe.row().isRemoved()
        && !state.table().isSwapping(probe.path())
        && !state.suspensions().containsPath(probe.path());
  }

  private void markChanged(Change change, Lane lane) {
    FolderContext context = state.context();
    String path = change.probe().path();
    LocalFile copy = change.probe().row();
    PathFilter.Verdict verdict = context.filter().classifyEntry(context.index().getEntry(path));
    if (change.isAbsent() && DeleteRules.needsRemovalMark(copy, verdict)) {
      state.table().setRow(path, state.markRemoved(path, copy));
      state.scans().scanPath(path, lane, context.getGeneration());
    } else {
      markEarlierChanges(context.index().getEntry(findOwnerPath(copy)).getMain(), List.of(path));
    }
  }

  /**
   * Returns whether the file of {@code copy} is deleted, and a colleague has published its version
   * under another name in the same directory. {@link ConcurrentChoices} handles such a rename if it
   * is merged later.
   */
  private boolean isRenamedWithoutMove(String ownerPath, LocalFile copy) {
    FolderIndex index = state.context().index();
    Version rejected = copy.version();
    FileState file = rejected == null ? null : index.findFile(rejected.getFileId(ownerPath));
    return rejected != null
        && (file == null || file.isOrphan())
        && !index.getEntry(ownerPath).isLive()
        && new MergedMoves(index).findTarget(ownerPath) == null
        && index.listChildren(PathKeys.getParent(ownerPath)).stream()
            .flatMap(child -> child.getLive().stream())
            .anyMatch(version ->
                version.item().hasContentAndTimeOf(rejected.item())
                    && !version.author().equals(state.context().deviceName()));
  }

  private boolean canReplaceCopy(String ownerPath, LocalFile copy) {
    Entry owner = state.context().index().getEntry(ownerPath);
    LocalFile main = owner.getMain();
    return main != null
        && !main.isDirectory()
        && !main.isRemoved()
        && (!copy.hasChosenBase() || showsChosenVersion(main, copy))
        && !(state.getLocalState(owner) instanceof LocalState.Unmatched)
        && !main.base().containsAll(copy.base())
        && (showsLiveVersion(copy.base(), owner)
            || owner.getLive().stream().anyMatch(version -> version.isSubstituteFor(copy.base()))
            || !showsLiveVersion(main.getOwnBase(), owner)
            || new SubstituteRules(state.context().index()).hasConflictingVersion(ownerPath, main));
  }

  /** A chmod of the main file, which is published first, leaves the choice as it is. */
  private static boolean showsChosenVersion(LocalFile main, LocalFile copy) {
    return copy.chosenBase().equals(main.getOwnBase())
        || (main.version() != null && main.version().isSubstituteFor(copy.chosenBase()));
  }

  private static boolean showsLiveVersion(DotSet base, Entry owner) {
    return owner.getLive().stream().anyMatch(version -> base.containsDot(version.dot()));
  }

  private LocalFile getRow(String path) {
    return Objects.requireNonNull(state.context().index().getEntry(path).local());
  }
}
