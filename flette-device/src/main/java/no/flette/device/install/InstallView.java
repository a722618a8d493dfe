package no.flette.device.install;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import no.flette.core.IgnoreRules;
import no.flette.core.NodeView;
import no.flette.core.PathKeys;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.queue.OperationQueue;
import no.flette.device.reconcile.InstallFacts;
import no.flette.device.reconcile.InstallFacts.Children;
import no.flette.device.reconcile.InstallFacts.Download;
import no.flette.device.reconcile.InstallFacts.Move;
import no.flette.device.reconcile.InstallFacts.Parent;
import no.flette.device.reconcile.LocalState;
import no.flette.device.reconcile.Operation;
import no.flette.device.reconcile.OperationFacts;
import no.flette.device.reconcile.Outcome;
import no.flette.device.reconcile.Plan;
import no.flette.device.reconcile.Planner;
import no.flette.device.task.InstallProgress;
import no.flette.device.task.LocalRows;
import no.flette.device.task.PathPlans;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.device.work.FolderContext;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/** Reads the {@link InstallFacts} and {@link OperationFacts} of one task. */
public final class InstallView {
  private final FolderContext context;
  private final LocalRows localRows;
  private final PathPlans plans;
  private final OperationQueue queue;
  private final MoveView moveView;
  private final FolderIndex index;
  private final PathTable table;
  private final PathTask task;
  private final Entry entry;
  private final Plan plan;

  /** The entry whose plan has the operation: that of the copy's owner, or else the path's own. */
  private final Entry owner;

  private final @Nullable Operation operation;

  public InstallView(
      FolderContext context,
      PathTable table,
      LocalRows localRows,
      PathPlans plans,
      OperationQueue queue,
      MoveView moveView,
      PathTask task,
      Entry entry) {
    this.context = context;
    this.localRows = localRows;
    this.plans = plans;
    this.queue = queue;
    this.moveView = moveView;
    this.index = context.index();
    this.table = table;
    this.task = task;
    this.entry = entry;
    this.plan = plans.planPath(entry);
    Entry copyOwner =
        task.install.ownerPath == null ? null : index.getEntry(task.install.ownerPath);
    Operation copyOperation =
        copyOwner == null ? null : chooseOperation(copyOwner, plans.planPath(copyOwner));
    this.owner = copyOwner != null && copyOperation != null ? copyOwner : entry;
    InstallProgress.Command command = task.install.command;
    if (command != null) {
      this.operation = new Operation(task.path, entry.local(), command.operation().target());
    } else {
      this.operation = copyOperation != null ? copyOperation : chooseOperation(entry, plan);
    }
  }

  public boolean isCopyOperation() {
    return !owner.path().equals(task.path);
  }

  public InstallFacts readFacts() {
    InstallProgress progress = task.install;
    LocalState localState = getLocalState();
    return new InstallFacts(
        task.path,
        task.lane,
        localState,
        context.getElapsed(task.createdNanos),
        plan,
        operation,
        progress.failure == null
            ? null
            : new InstallFacts.Failure(
                progress.failure, progress.failureCount, progress.isFailureFresh),
        isOptional(localState) && isRequired(),
        index.isProjecting(task.path),
        index.hasDeparted(entry.local()),
        isLeftoverDirectory());
  }

  /** Requires an operation. */
  public OperationFacts readOperationFacts() {
    Download download = getOperation().needsStaging() ? getDownload() : Download.STAGED;
    return new OperationFacts(
        getMove(),
        findChangingOwner().orElse(null),
        context.filter().canEvict(owner) ? readEviction() : null,
        getOperation().previous() == null ? readCreation() : null,
        getOperation().removesDirectory() ? getChildren() : null,
        isOnlyCopy(),
        download,
        switch (download) {
          case NOT_STARTED -> findFetchPrerequisite().orElse(null);
          case RUNNING -> null;
          case STAGED -> findSwapPrerequisite().orElse(null);
        });
  }

  private OperationFacts.Eviction readEviction() {
    return new OperationFacts.Eviction(
        isBackupOfOpenDocument(),
        isOwnLocklessSave(task),
        task.changeEndNanos == null ? null : context.getElapsed(task.changeEndNanos));
  }

  private OperationFacts.Creation readCreation() {
    return new OperationFacts.Creation(
        isAwaitingIgnoreRules(), findNameProblem().orElse(null), getParent(), task.install.name);
  }

  /** Returns whether the path is processed only if {@link #isRequired}, which reads the index. */
  private boolean isOptional(LocalState localState) {
    return localState instanceof LocalState.Unmatched
        || task.install.name == InstallFacts.Name.TAKEN
        || (operation != null && operation.createsImpliedDirectory());
  }

  private boolean isRequired() {
    return table.hasDependents(task.path)
        || task.install.hasSkippedChildren
        || isCopyOperation()
        || context.filter().isRequested(task.path)
        || (entry.local() == null && index.getDirectoryDigest(task.path) != 0);
  }

  /** The files that a rebuild has yet to match or capture need the nodes of their directory. */
  private boolean isLeftoverDirectory() {
    return task.install.hasFailed(Outcome.Kind.NOT_EMPTY)
        && entry.isLocalDirectory()
        && index.findTarget(task.path) != null
        && !index.getMetadata().isRebuilding()
        && index.listChildren(task.path).stream()
            .map(Entry::local)
            .noneMatch(row -> row != null && row.isUnpublished() && !row.hasUnknownBase());
  }

  private Move getMove() {
    if (task.install.command != null) {
      return new Move.None();
    }
    // The copy's version must not appear at the new path while its delete settles.
    Optional<String> changedCopy = findChangedConflictCopy(listFormerCopyPaths());
    if (changedCopy.isPresent()) {
      return new Move.RemovedAtSource(changedCopy.get());
    }
    return isCopyOperation()
        ? moveView.getCopyMove(task, entry, getOperation())
        : moveView.getMove(task, entry, getOperation());
  }

  public LocalState getLocalState() {
    return localRows.getLocalState(entry);
  }

  public Plan getPlan() {
    return plan;
  }

  private boolean isOnlyCopy() {
    LocalFile file = context.index().getEntry(task.path).local();
    return file != null && file.version() != null && queue.needsLocalFile(file.version().dot());
  }

  private boolean isBackupOfOpenDocument() {
    String directory = PathKeys.getParent(task.path);
    String name = PathKeys.getName(task.path);
    int stemLength = name.lastIndexOf('.');
    if (stemLength <= 0
        || entry.getMain() == null
        || entry.isLocalDirectory()
        || context.locklessTypes().matchesPath(name)) {
      return false;
    }
    String stemPath = PathKeys.joinPath(directory, name.substring(0, stemLength));
    return context.locklessTypes().extensions().stream()
            .anyMatch(extension -> isOwnLocklessSave(table.findTask(stemPath + extension)))
        || context.lockNames().listKnownNames(directory).stream()
            .filter(lockName -> lockName.regionMatches(true, 0, name, 0, stemLength + 1))
            .filter(lockName -> !IgnoreRules.isLockFor(lockName, name))
            .anyMatch(lockName -> hasDocument(directory, lockName));
  }

  /** The document of a stale lock file is evicted, and then holds no backup. */
  private boolean hasDocument(String directory, String lockName) {
    return index.listChildren(directory).stream()
        .anyMatch(child ->
            child.getMain() != null
                && IgnoreRules.isLockFor(lockName, PathKeys.getName(child.path())));
  }

  private boolean isOwnLocklessSave(@Nullable PathTask document) {
    if (document == null
        || document.sealedLane != Lane.INTERACTIVE
        || !context.locklessTypes().matchesPath(document.path)) {
      return false;
    }
    // A file that has moved or is replaced would only keep its old directory.
    Entry saved = index.getEntry(document.path);
    LocalFile main = saved.getMain();
    return main != null
        && saved.getLive().stream()
            .anyMatch(version ->
                main.base().containsDot(version.dot())
                    && version.author().equals(context.deviceName()));
  }

  private Optional<String> findChangingOwner() {
    return Optional.of(owner.path())
        .filter(_ ->
            isCopyOperation() && (plans.isChanging(owner) || index.hasDeparted(owner.getMain())));
  }

  private boolean isAwaitingIgnoreRules() {
    return context.filter().isAwaitingRules() && !owner.path().equals(PathFilter.IGNORE_FILE_PATH);
  }

  private Optional<String> findNameProblem() {
    // A copy's marker, or concurrent moves, can make a path exceed the limits.
    return context
        .getFileSystem()
        .findNameProblem(PathKeys.getName(task.path))
        .or(() -> PathKeys.findProblem(task.path));
  }

  private Parent getParent() {
    Parent parent = new Parent.Present();
    for (String path = PathKeys.getParent(task.path);
        !localRows.isUsableDirectory(path);
        path = PathKeys.getParent(path)) {
      PathTask ancestor = table.findTask(path);
      PathFilter filter = context.filter();
      // An ignored path has an operation only if a file has moved there.
      if (filter.classifyEntry(index.getEntry(path)) != PathFilter.Verdict.SYNCED
          && !filter.isOnlyOnGrid(index.getEntry(path))
          && filter.classifyEntry(entry) != PathFilter.Verdict.IGNORED) {
        return new Parent.Filtered();
      } else if (ancestor != null && ancestor.isStalled()) {
        return new Parent.Blocked(path);
      }
      parent = new Parent.Pending();
    }
    return parent;
  }

  private Children getChildren() {
    boolean isEmpty = true;
    List<String> pendingPaths = new ArrayList<>();
    for (Entry child : index.listLocalChildren(task.path)) {
      LocalFile file = child.local();
      if (file != null) {
        isEmpty = false;
        Entry childOwner = file.copy() == null ? child : index.getEntry(file.copy().ownerPath());
        if (!plans.planPath(childOwner).isComplete()
            && !isStalled(child)
            && !isStalled(childOwner)) {
          pendingPaths.add(childOwner.path());
        }
      }
    }
    return new Children(isEmpty, pendingPaths);
  }

  private Download getDownload() {
    if (task.install.isDownloading) {
      return Download.RUNNING;
    }
    return task.install.staged != null && task.install.hasContentOf(getOperation())
        ? Download.STAGED
        : Download.NOT_STARTED;
  }

  private Optional<String> findFetchPrerequisite() {
    return findRelative(relative -> {
      Operation fetched = relative.install.fetched;
      return fetched != null
          && relative.install.isDownloading
          && (relative.install.hasContentOf(getOperation())
              || !owner.getLive().contains(fetched.getVersion()));
    });
  }

  private Optional<String> findSwapPrerequisite() {
    return findRelative(relative -> relative.status == PathTask.Status.SWAPPING)
        .or(this::findSwappingDirectory)
        .or(() -> findChangedConflictCopy(owner.copyPaths()));
  }

  /** Returns the main file's or a copy's task, other than this one, that {@code filter} accepts. */
  Optional<String> findRelative(Predicate<PathTask> filter) {
    List<PathTask> copies = table.listCopyTasks(owner.path());
    return copies.isEmpty()
        ? Optional.empty()
        : Stream.concat(Stream.ofNullable(table.findTask(owner.path())), copies.stream())
            .filter(relative -> !relative.equals(task) && filter.test(relative))
            .map(relative -> relative.path)
            .findFirst();
  }

  /** The new path of a renamed directory reads the access rights that the old path changes. */
  private Optional<String> findSwappingDirectory() {
    Operation.Target target = getOperation().target();
    if (!entry.isLocalDirectory() && (target == null || !target.isDirectory())) {
      return Optional.empty();
    }

    return Stream.concat(
            Stream.ofNullable(index.findTarget(task.path)),
            Stream.ofNullable(index.findSource(entry)))
        .filter(table::isSwapping)
        .findFirst();
  }

  /**
   * A change of a conflict copy is captured against the other rows, which stay as they are
   * meanwhile.
   */
  private Optional<String> findChangedConflictCopy(List<String> copyPaths) {
    for (String path : task.install.command == null ? copyPaths : List.<String>of()) {
      PathTask copy = table.findTask(path);
      if (copy != null
          && copy.change != null
          && !copy.isStalled()
          && Objects.requireNonNull(index.getEntry(path).local()).isConflictCopy()) {
        return Optional.of(path);
      }
    }
    return Optional.empty();
  }

  /** Returns the copies of the other paths at which the working copy shows the owner's nodes. */
  private List<String> listFormerCopyPaths() {
    List<String> copyPaths = new ArrayList<>(0);
    for (NodeView node : owner.view().listFiles()) {
      for (String path : index.listLocalPaths(node.getId())) {
        String ownerPath = Objects.requireNonNull(index.getEntry(path).local()).getOwnerPath(path);
        if (!ownerPath.equals(owner.path())) {
          copyPaths.addAll(index.getEntry(ownerPath).copyPaths());
        }
      }
    }
    return copyPaths;
  }

  private Operation getOperation() {
    return Objects.requireNonNull(operation);
  }

  private @Nullable Operation chooseOperation(Entry planned, Plan ownerPlan) {
    Operation fetched =
        task.install.isDownloading || task.install.staged != null ? task.install.fetched : null;
    return fetched != null && Planner.isWorthFinishing(fetched, entry.local(), planned, ownerPlan)
        ? new Operation(task.path, entry.local(), fetched.target())
        : ownerPlan.findOperation(task.path);
  }

  private boolean isStalled(Entry child) {
    PathTask childTask = table.findTask(child.path());
    return childTask != null
        ? childTask.isStalled()
        : localRows.getLocalState(child) instanceof LocalState.Unmatched;
  }
}
