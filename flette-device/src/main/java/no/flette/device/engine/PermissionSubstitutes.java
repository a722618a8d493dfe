package no.flette.device.engine;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import no.flette.core.DotSet;
import no.flette.core.FileState;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import no.flette.core.Permissions;
import no.flette.core.RecordSealer;
import no.flette.core.Version;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.publish.Draft;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.Step;
import no.flette.device.reconcile.WaitCondition;
import no.flette.device.work.Backoff;
import no.flette.device.work.FolderContext;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * Publishes a change of {@link Permissions#OWNER_ONLY} whose version no main file shows: that of a
 * conflict copy, or the successor of a replaced version. The row gets the new permissions only
 * afterwards, so a restart finds the change again.
 */
final class PermissionSubstitutes {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** A live version at {@code path} that needs the flag {@code isOwnerOnly}. */
  private record Target(String path, Version version, boolean isOwnerOnly) {}

  private final EngineState state;
  private final FolderContext context;
  private final FolderIndex index;
  private final VersionPublisher publisher;

  /** The paths of the tasks whose substitute is being published, or is in its backoff. */
  private final Set<String> busyPaths = new HashSet<>();

  PermissionSubstitutes(EngineState state, VersionPublisher publisher) {
    this.state = state;
    this.context = state.context();
    this.index = context.index();
    this.publisher = publisher;
  }

  /** Returns whether the stored change of {@code task} is a chmod that a successor lacks. */
  boolean hasUnrestrictedSuccessor(PathTask task) {
    return findSuccessorTarget(task) != null;
  }

  /** Starts a wait and returns true, if the stored change of {@code task} needs a substitute. */
  boolean tryDeferSeal(PathTask task) {
    if (!hasUnrestrictedSuccessor(task)) {
      return false;
    }
    state.table().startWait(task, publishSubstitute(task, () -> findSuccessorTarget(task)));
    return true;
  }

  /** The same for a copy with unchanged content, whose row is about to get the observed stat. */
  boolean tryDeferRowUpdate(PathTask task) {
    LocalFile copy = index.getEntry(task.path).local();
    if (copy == null
        || !(task.getChange().getState() instanceof DiskState.Present present)
        || !copy.isConflictCopy()
        || !present.isUnchanged(copy)
        || findCopyTarget(task.path, copy, present.stat()) == null) {
      return false;
    }
    // Otherwise the copy would count as edited while it waits.
    task.getChange().setHint(new DiskState.Suspected(), context.getMonotonicNanos());
    FileStat stat = present.stat();
    Step.Wait wait =
        publishSubstitute(
            task, () -> isResolving(copy) ? null : findCopyTarget(task.path, copy, stat));
    state.table().startWait(task, wait);
    return true;
  }

  /**
   * Returns {@code draft} as owner-only, if it is the new name of a file whose merged restriction
   * the working copy has not installed. Such a rename is no move, so no record relates the names.
   */
  Draft restrictNewName(Draft draft) {
    if (!(draft.item() instanceof Item.File item)
        || item.permissions().isOwnerOnly()
        || draft.snapshot() == null
        || draft.isTouch()
        || draft.findDisplacedBase() != null) {
      return draft;
    }
    FileStat stat = draft.snapshot().stat();
    boolean isRestricted =
        state
            .renameCandidates()
            .streamSources(draft.path(), stat)
            .filter(
                source -> !RenameCandidates.isReusedInode(source.file().snapshot().stat(), stat))
            .anyMatch(this::hasMissedRestriction);
    if (!isRestricted) {
      return draft;
    }
    Permissions permissions = Permissions.of(item.permissions().bits() | Permissions.OWNER_ONLY);
    return new Draft(
        draft.path(),
        new Item.File(item.content(), item.modifiedNanos(), permissions),
        draft.snapshot(),
        draft.diskName(),
        draft.upload(),
        draft.spooled(),
        draft.saveMillis(),
        draft.isTouch(),
        draft.isReplacement(),
        draft.isOutdated());
  }

  private boolean hasMissedRestriction(RenameCandidates.Source source) {
    Version shown = source.file().version();
    if (shown == null || source.file().copy() != null || shown.item().permissions().isOwnerOnly()) {
      return false;
    }
    // The row of an edit lacks a restriction that its seal has added.
    return findCurrentEntry(source.path(), shown).getLive().stream()
        .filter(version -> version.item().permissions().isOwnerOnly())
        .anyMatch(version ->
            version.hasContentOf(shown)
                || (version.rank() > shown.rank()
                    && version.author().equals(context.deviceName())
                    && version.getFileId(source.path()).equals(shown.getFileId(source.path()))));
  }

  /**
   * Returns the wait of {@code task}.
   *
   * @param findTarget runs again when the record is sealed; null postpones the substitute
   */
  private Step.Wait publishSubstitute(PathTask task, Supplier<@Nullable Target> findTarget) {
    if (context.log().findWriteProblem().isPresent()) {
      return new Step.Wait(WaitCondition.WRITABLE_FOLDER);
    } else if (state.catchUp().isRunning()) {
      return new Step.Wait(WaitCondition.CATCH_UP);
    }
    Target target = findTarget.get();
    if (target == null || index.getEntry(target.path()).hasUnpublishedMove()) {
      return new Step.Wait(WaitCondition.UPLOAD_RETRY, POLL_INTERVAL);
    }
    LocalChange change = task.getChange();
    if (busyPaths.add(task.path)) {
      context
          .getScheduler()
          .observeFuture(
              publisher.publishRecords(
                  target.version(),
                  () ->
                      change.equals(task.change)
                              && target.equals(findTarget.get())
                              && !index.getEntry(target.path()).hasUnpublishedMove()
                          ? sealSubstitute(target)
                          : List.of()),
              _ -> endAttempt(task.path),
              error -> {
                state.outbox().setLastFailure(error);
                context
                    .getScheduler()
                    .scheduleTask(
                        Backoff.getDelay(change.failureCount++), () -> endAttempt(task.path));
              });
    }
    return new Step.Wait(WaitCondition.UPLOAD_RETRY);
  }

  private void endAttempt(String path) {
    busyPaths.remove(path);
    PathTask task = state.table().findTask(path);
    if (task != null && task.isWaitingFor(WaitCondition.UPLOAD_RETRY)) {
      state.table().wakeTask(task);
    }
  }

  /** A higher rank would exchange the main file and the copy on some devices. */
  private List<LogRecord> sealSubstitute(Target target) {
    Version version = target.version();
    int otherBits = version.item().permissions().bits() & ~Permissions.OWNER_ONLY;
    Permissions permissions =
        Permissions.of(otherBits | (target.isOwnerOnly() ? Permissions.OWNER_ONLY : 0));
    return new RecordSealer(index)
            .sealEdit(
                target.path(),
                version.withPermissions(permissions).item(),
                DotSet.of(version.dot()),
                version,
                RecordSealer.Substitution.PERMISSIONS,
                context.environment().clock().getWallMillis())
            .stream()
            .map(record -> record.withRank(Math.min(record.rank() - 1, version.rank()) + 1))
            .toList();
  }

  private @Nullable Target findSuccessorTarget(PathTask task) {
    Draft draft = task.change == null ? null : task.change.draft;
    if (draft == null
        || draft.spooled() != null
        || !(draft.item() instanceof Item.File item)
        || !item.permissions().isOwnerOnly()
        || task.getChange().partner != null) {
      return null;
    }
    LocalFile file = index.getEntry(task.path).getMain();
    Version shown = file == null ? null : file.version();
    if (file == null
        || shown == null
        || !file.isPublished()
        || !file.snapshot().hasContentOf(item)
        || shown.item().permissions().isOwnerOnly()) {
      return null;
    }
    Entry entry = findCurrentEntry(task.path, shown);
    if (entry.hasGap() || entry.getLive().stream().anyMatch(shown::hasContentOf)) {
      return null; // The seal publishes the change.
    }
    // A rename that is no move, such as a change of the extension.
    String newPath = task.install.contentTargetPath;
    Stream<Target> renamed =
        newPath == null
            ? Stream.empty()
            : index.getEntry(newPath).getLive().stream()
                .filter(version -> shown.item().hasContentAndTimeOf(version.item()))
                .map(version -> new Target(newPath, version, true));
    return findUnmetTarget(Stream.concat(streamSuccessors(task.path, shown), renamed));
  }

  private @Nullable Target findCopyTarget(String path, LocalFile copy, FileStat stat) {
    Permissions recorded = copy.snapshot().stat().permissions();
    boolean isOwnerOnly = stat.permissions().isOwnerOnly();
    Version shown = copy.version();
    if (shown == null
        || recorded.isPartial()
        || recorded.isOwnerOnly() == isOwnerOnly
        || !context.writeAccess().isGranted()
        || context.filter().classifyEntry(index.getEntry(path)) == PathFilter.Verdict.IGNORED) {
      return null;
    }
    String ownerPath = copy.getOwnerPath(path);
    LocalFile main = index.getEntry(new CopyOwners(state).findOwnerPath(copy)).getMain();
    if (main != null && isResolving(copy) && !main.snapshot().hasContentOf(copy.snapshot())) {
      return null; // The resolution rejects the copy's version.
    }
    Entry entry = findCurrentEntry(ownerPath, shown);
    if (entry.getLive().stream().anyMatch(shown::hasContentOf)) {
      return findUnmetTarget(
          entry.getLive().stream()
              .filter(shown::hasContentOf)
              .map(version -> new Target(entry.path(), version, isOwnerOnly)));
    }
    return findUnmetTarget(
        streamSuccessors(ownerPath, shown)
            .filter(target ->
                isOwnerOnly
                    && (main == null || !main.snapshot().hasContentOf(target.version().item()))));
  }

  /** Returns whether the main file is about to replace the version of {@code copy}. */
  private boolean isResolving(LocalFile copy) {
    LocalFile main = index.getEntry(new CopyOwners(state).findOwnerPath(copy)).getMain();
    return main != null && main.isUnpublished() && main.base().containsAll(copy.base());
  }

  /** The merged state does not tell a successor from a concurrent version with a higher rank. */
  private Stream<Target> streamSuccessors(String path, Version replaced) {
    FileState file = index.findFile(replaced.getFileId(path));
    return file == null
        ? Stream.empty()
        : file.listContentVersions().stream()
            .filter(version -> version.rank() > replaced.rank())
            .map(version -> new Target(file.getPath(), version, true));
  }

  private @Nullable Target findUnmetTarget(Stream<Target> targets) {
    return targets
        .filter(target ->
            target.version().item() instanceof Item.File file
                && file.permissions().isOwnerOnly() != target.isOwnerOnly())
        .filter(this::preservesMainFiles)
        .findFirst()
        .orElse(null);
  }

  /**
   * A substitute that {@linkplain Version#keepsRank keeps its rank} is the main file of the save's
   * author. It cannot name another device that has kept that save.
   */
  private boolean preservesMainFiles(Target target) {
    Version version = target.version();
    return !index.getEntry(target.path()).isConflict()
        || ((version.keepsRank() || version.author().equals(version.getSaveAuthor()))
            && version.rank() < context.environment().clock().getWallMillis() - 1);
  }

  /** Follows a merged move that the working copy has not applied. */
  private Entry findCurrentEntry(String path, Version shown) {
    FileState file = index.findFile(shown.getFileId(path));
    return index.getEntry(file == null ? path : file.getPath());
  }
}
