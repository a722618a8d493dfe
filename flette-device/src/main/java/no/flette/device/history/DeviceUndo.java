package no.flette.device.history;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import no.flette.core.CopyNames;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.Link;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.core.Projection;
import no.flette.core.Version;
import no.flette.device.engine.Restorations;
import no.flette.device.filter.PathFilter;
import no.flette.device.history.UndoStatus.Outcome;
import no.flette.device.history.UndoStatus.PathOutcome;
import no.flette.device.index.rows.Entry;
import no.flette.device.work.FolderContext;
import no.flette.grid.history.UndoPlan;
import no.flette.grid.history.UndoPlan.Edit;
import no.flette.grid.history.UndoPlan.Location;
import no.flette.grid.history.UndoPlan.Move;
import no.flette.grid.history.UndoPlan.Predecessors;
import no.flette.grid.history.UndoPlan.Removal;
import no.flette.platform.Errors;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Applies an {@link UndoPlan} to the working copy, from which it is published like a user's work.
 * It removes what the device added, then reverts its renames, and then restores what it replaced. A
 * new file with the content of a deleted one is removed last, or has a temporary copy if its path
 * is needed. A path is overwritten or removed only while all of its versions are those of the
 * undone records.
 */
final class DeviceUndo {
  /**
   * A former version of {@code node}.
   *
   * @param version null if it has expired
   * @param isOverwrite whether a path showed {@code node} when this was planned
   */
  private record Restoration(
      FileId node, @Nullable Version version, boolean isResolution, boolean isOverwrite) {}

  private final FolderContext context;
  private final Restorations restorations;
  private final UndoPlan plan;
  private final Map<Dot, Version> formerVersions;
  private final UndoReport report;
  private final Supplier<CompletableFuture<Void>> awaitSynced;
  private final UndoTree tree;
  private final TemporaryCopies temporaryCopies;

  /** The deleted versions by where their temporary copies would be, also after a crash. */
  private final Map<String, Version> versionsByCopyPath = new TreeMap<>();

  /** The same paths by content, for the versions that are to return. */
  private final Map<Hash, String> copyPathsByHash = new HashMap<>();

  private final Map<String, CompletableFuture<Boolean>> copyWritesByPath = new HashMap<>();
  private final List<Edit> overwrites = new ArrayList<>();
  private final Set<FileId> newDirectories = new LinkedHashSet<>();
  private final NavigableMap<String, List<Restoration>> restorationsByPath = new TreeMap<>();
  private final Map<FileId, String> reasonsByChangedNode = new LinkedHashMap<>();
  private final Set<FileId> newNodes = new HashSet<>();
  private final Set<FileId> removedNodes = new HashSet<>();
  private final List<Edit> deferredRemovals = new ArrayList<>();

  /** The targets of the renames and restorations with their ancestors, before any rename. */
  private final Set<String> neededPaths = new HashSet<>();

  /** The nodes that get a version back which the device removed from a conflict. */
  private final Set<FileId> restoredNodes = new HashSet<>();

  /** The nodes whose undone versions stay, so that no restoration may replace them. */
  private final Set<FileId> retainedNodes = new HashSet<>();

  private final UndoRenamedFiles renamedFiles = new UndoRenamedFiles();

  /** {@code awaitSynced} publishes the working copy's changes, and fails if that takes too long. */
  DeviceUndo(
      FolderContext context,
      Restorations restorations,
      UndoPlan plan,
      Map<Dot, Version> formerVersions,
      UndoReport report,
      Supplier<CompletableFuture<Void>> awaitSynced) {
    this.context = context;
    this.restorations = restorations;
    this.plan = plan;
    this.formerVersions = formerVersions;
    this.report = report;
    this.awaitSynced = awaitSynced;
    this.tree = new UndoTree(context, restorations, plan);
    this.temporaryCopies = new TemporaryCopies(context, restorations);
  }

  CompletableFuture<Void> applyPlan() {
    List<Move> moves = new ArrayList<>();
    // An interrupted undo may have removed these files already.
    listVersions(plan.collectRestrictedDots()).forEach(renamedFiles::addRestriction);
    return awaitSynced
        .get()
        .thenCompose(_ -> tree.visitInPages(plan.moves(), tree::addMove))
        .thenCompose(_ ->
            tree.visitInPages(
                tree.listMoves(), move -> addNeededPath(tree.resolveLocation(move.source()))))
        .thenCompose(_ -> tree.visitInPages(plan.removals(), this::checkFormerPath))
        .thenCompose(_ -> tree.visitInPages(plan.edits(), this::undoEdit))
        .thenCompose(_ -> tree.visitInPages(deferredRemovals, this::removeIfPathIsNeeded))
        .thenRun(tree::invalidateDirectories)
        // A new directory can have a renamed entry's former name, or contain renamed entries.
        .thenCompose(_ -> removeDirectories(_ -> {}))
        .thenCompose(_ -> tree.visitInPages(tree.listMoves(), move -> selectMove(move, moves)))
        .thenCompose(_ ->
            new UndoMoves(
                    context,
                    restorations,
                    tree,
                    report,
                    awaitSynced,
                    () -> removeDirectories(_ -> {}))
                .undoMoves(moves))
        .thenCompose(_ -> removeDirectories(_ -> {}))
        .thenCompose(_ -> tree.visitInPages(overwrites, this::addOverwrite))
        .thenCompose(_ -> tree.visitInPages(plan.removals(), removal -> addRemoval(removal, false)))
        .thenCompose(_ ->
            tree.visitInPages(
                restorationsByPath.entrySet(), path -> restorePath(path.getKey(), path.getValue())))
        .thenCompose(_ -> tree.visitInPages(deferredRemovals, this::removeNewFile))
        .thenCompose(_ ->
            tree.visitInPages(
                versionsByCopyPath.entrySet(), copy -> removeCopy(copy.getKey(), copy.getValue())))
        .thenCompose(_ ->
            removeDirectories(
                node -> reasonsByChangedNode.put(node, "a new directory with other entries")))
        .thenCompose(
            _ -> tree.visitInPages(reasonsByChangedNode.entrySet(), this::reportChangedNode))
        .thenCompose(_ -> context.index().getTransactions().syncStore(Lane.INTERACTIVE));
  }

  private CompletableFuture<Void> addNeededPath(String path) {
    String ancestor = path;
    while (!ancestor.isEmpty() && neededPaths.add(ancestor)) {
      ancestor = PathKeys.getParent(ancestor);
    }
    return completedFuture(null);
  }

  /** Records which versions of {@code removal} are to return, and which of those cannot. */
  private CompletableFuture<Void> checkFormerPath(Removal removal) {
    FileId node = removal.chain().getNode();
    List<Version> former = listVersions(removal.predecessors().formerDots());
    former.forEach(version -> restoredNodes.add(version.node()));
    for (Version version : listVersions(removal.predecessors().getAllDots())) {
      versionsByCopyPath.put(getCopyPath(removal, version), version);
    }
    if (removal.isResolution() || tree.findPath(node) != null) {
      return completedFuture(null);
    }
    String path = tree.resolveNode(node);
    List<Version> others = listOtherVersions(restorations.getEntry(path));
    for (Version version : former) {
      if (others.stream().anyMatch(version::hasContentOf)) {
        continue;
      }
      MovedFileGuard.findHash(version)
          .ifPresent(hash -> copyPathsByHash.putIfAbsent(hash, getCopyPath(removal, version)));
      if (others.stream().anyMatch(other -> !tree.hasMove(other.node()))) {
        renamedFiles.addBlockedVersion(version, path, "is in use");
      } else if (!isSyncedFile(path)) {
        renamedFiles.addBlockedVersion(version, path, "is not synced on this device");
      }
    }
    return addNeededPath(path);
  }

  /**
   * Returns the synced path nearest to the root, which no undo renames, on the way to the deleted
   * file. A repeated undo finds the same one. If none is synced, it is in the root.
   */
  private String getCopyPath(Removal removal, Version version) {
    List<String> names =
        TemporaryCopies.PREFIXES.stream()
            .map(prefix ->
                CopyNames.getConflictPath(prefix + removal.chain().link().name(), version))
            .toList();
    if (isSyncedFile(names.getFirst())) {
      return names.getFirst();
    }
    return Stream.iterate(
            tree.resolveNode(removal.chain().getNode()),
            path -> !path.isEmpty(),
            PathKeys::getParent)
        .map(PathKeys::getParent)
        .toList()
        .reversed()
        .stream()
        .flatMap(directory -> names.stream().map(name -> PathKeys.joinPath(directory, name)))
        .filter(this::isSyncedFile)
        .findFirst()
        .orElse(names.getFirst());
  }

  private boolean isSyncedFile(String path) {
    return context.filter().classifyPath(path, false) == PathFilter.Verdict.SYNCED;
  }

  /** Returns whether the directory {@code path} is missing, or is yet to be renamed back. */
  private boolean isUnstableDirectory(String path) {
    Entry entry = restorations.getEntry(path);
    return !path.isEmpty()
        && (!entry.showsDirectory()
            || entry.view().listDirectories().stream()
                .flatMap(node -> Stream.ofNullable(tree.findMove(node.getId())))
                .anyMatch(move ->
                    tree.hasLink(move.chain().link())
                        && !path.equals(tree.resolveLocation(move.source()))
                        && !newDirectories.contains(move.chain().getNode())));
  }

  private CompletableFuture<Boolean> createCopy(String copyPath, Version version) {
    String directory = PathKeys.getParent(copyPath);
    if (!isSyncedFile(copyPath)) {
      return failedFuture(
          new IOException(
              "it needs the temporary copy '%s', which is ignored or outside this device's selection"
                  .formatted(copyPath)));
    } else if (PathKeys.findAncestor(directory, this::isUnstableDirectory) != null) {
      return failedFuture(
          new IOException(
              "it needs a temporary copy in '%s', which is not restored yet; repeat the undo"
                  .formatted(directory)));
    }
    return tree.ensureDirectory(directory, Map.of())
        .thenCompose(
            _ -> temporaryCopies.createCopy(copyPath, RestoreGuard.restrictVersion(version)));
  }

  private CompletableFuture<Void> undoEdit(Edit edit) {
    FileId node = edit.chain().getNode();
    String path = tree.findPath(node);

    if (path == null) {
      return edit.isCreation() ? completedFuture(null) : markChanged(node, "deleted since");
    }
    if (edit.isCreation() && !tree.hasLink(edit.chain().link())) {
      return retainRenamedNode(node);
    }
    if (edit.isDirectory()) {
      newNodes.add(node);
      newDirectories.add(node);
      return completedFuture(null);
    }
    Entry entry = restorations.getEntry(path);
    List<Version> others = listOtherVersions(entry);
    if (!others.isEmpty()) {
      return keepOtherVersions(edit, entry, others);
    }
    if (!edit.predecessors().formerDots().isEmpty() || restoredNodes.contains(node)) {
      overwrites.add(edit);
      return completedFuture(null);
    }
    // Without the edit, the file would not exist.
    newNodes.add(node);
    if (!edit.isCreation()) {
      // A rename that changes the extension is a delete too, and may have taken the damage along.
      reasonsByChangedNode.putIfAbsent(
          node, "another device has deleted or renamed it at the same time");
    }
    if (entry.view().getPermissions().isOwnerOnly()) {
      entry.getLive().forEach(renamedFiles::addRestriction);
    }
    if (entry.getLive().stream().anyMatch(version -> findCopyPath(version).isPresent())) {
      deferredRemovals.add(edit);
      return completedFuture(null);
    }
    return removeNewFile(edit);
  }

  private CompletableFuture<Void> retainRenamedNode(FileId node) {
    retainedNodes.add(node);
    return markChanged(node, "renamed since");
  }

  private CompletableFuture<Void> removeIfPathIsNeeded(Edit edit) {
    String path = tree.resolveNode(edit.chain().getNode());
    if (!neededPaths.contains(path)
        && PathKeys.findAncestor(
                path, ancestor -> neededPaths.contains(ancestor) && isNewDirectory(ancestor))
            == null) {
      return completedFuture(null);
    }
    // A copy of the deleted version would count as its restore, and a repeated undo would omit it.
    Version version =
        restorations.getEntry(path).getLive().stream()
            .filter(live -> findCopyPath(live).isPresent())
            .findFirst()
            .orElse(null);
    if (version == null || renamedFiles.findBlockage(List.of(version)).isPresent()) {
      return removeNewFile(edit);
    }
    return FolderContext.recoverFromFailure(
        copyWritesByPath
            .computeIfAbsent(
                findCopyPath(version).orElseThrow(), copyPath -> createCopy(copyPath, version))
            .thenCompose(_ -> removeNewFile(edit)),
        error -> {
          removedNodes.add(edit.chain().getNode());
          retainedNodes.add(edit.chain().getNode());
          report.skipPath(path, Errors.describeError(error));
        });
  }

  /** Is present if the undo is to restore a deleted file with the content of {@code version}. */
  private Optional<String> findCopyPath(Version version) {
    return MovedFileGuard.findHash(version).map(copyPathsByHash::get);
  }

  private boolean isNewDirectory(String path) {
    return restorations.getEntry(path).view().listDirectories().stream()
        .anyMatch(directory -> newDirectories.contains(directory.getId()));
  }

  /** The copy at {@code path}, if any, stays unless {@code version} has its former path again. */
  private CompletableFuture<Void> removeCopy(String path, Version version) {
    CompletableFuture<Boolean> write = copyWritesByPath.get(path);
    if (write == null ? !restorations.getEntry(path).isLive() : write.isCompletedExceptionally()) {
      return completedFuture(null);
    }
    Optional<String> blockage = renamedFiles.findBlockage(List.of(version));
    return FolderContext.recoverFromFailure(
        blockage.isPresent()
            ? failedFuture(new IOException(blockage.get()))
            : temporaryCopies.removeCopy(path, version).thenAccept(_ -> {}),
        error -> report.skipPath(path, Errors.describeError(error)));
  }

  /** Has no effect if it is called again for {@code edit}. */
  private CompletableFuture<Void> removeNewFile(Edit edit) {
    FileId node = edit.chain().getNode();
    String path = tree.findPath(node);
    if (!removedNodes.add(node) || path == null) {
      return completedFuture(null);
    }
    if (!tree.hasLink(edit.chain().link())) {
      return retainRenamedNode(node);
    }
    if (skipIfBlocked(node, path)) {
      return completedFuture(null);
    }
    return report.observeChange(
        new PathOutcome(Outcome.REMOVED, restorations.getPresentPath(path), null, null),
        removePath(node, path),
        () -> {
          if (tree.hasLeftPath(node, path)) {
            removedNodes.remove(node);
            return Optional.of(removeNewFile(edit));
          }
          retainedNodes.add(node);
          return Optional.empty();
        });
  }

  /** Skips a file whose content would be lost, because its former path does not get it back. */
  private boolean skipIfBlocked(FileId node, String path) {
    Optional<String> blockage = renamedFiles.findBlockage(restorations.getEntry(path).getLive());
    if (blockage.isPresent()) {
      retainedNodes.add(node);
      report.skipPath(restorations.getPresentPath(path), blockage.get());
    }
    return blockage.isPresent();
  }

  private CompletableFuture<Boolean> removePath(FileId node, String path) {
    return replaceUndone(
        path,
        () -> path.equals(tree.findPath(node)),
        () -> restorations.removePath(path, Lane.BULK));
  }

  private List<Version> listVersions(DotSet dots) {
    return dots.listDots().stream().map(formerVersions::get).filter(Objects::nonNull).toList();
  }

  /**
   * Returns whether one of {@code others} may be the colleague's save that replaced {@code dot}.
   */
  private boolean isOverwritten(Dot dot, List<Version> others) {
    Version version = formerVersions.get(dot);
    return version != null
        && plan.overwrittenDots().containsDot(dot)
        && others.stream()
            .anyMatch(other ->
                other.node().equals(version.node()) && other.editCount() > version.editCount());
  }

  /** Resolves a conflict between {@code edit} and one colleague's concurrent version. */
  private CompletableFuture<Void> keepOtherVersions(Edit edit, Entry entry, List<Version> others) {
    FileId node = edit.chain().getNode();
    if (!entry.view().getVersionDots().containsDot(edit.dot()) || !plan.isUndone(edit.dot())) {
      return markUnlessUndone(node, edit.predecessors(), others);
    }
    List<Dot> lostDots =
        edit.predecessors().formerDots().listDots().stream()
            .filter(dot -> !isOverwritten(dot, others))
            .filter(dot ->
                listVersions(DotSet.of(dot)).stream()
                    .noneMatch(version -> others.stream().anyMatch(version::hasContentOf)))
            .toList();
    if (lostDots.isEmpty() && !entry.isConflict()) {
      return markUnlessUndone(node, edit.predecessors(), others);
    }
    Version kept = others.getFirst();
    if (!lostDots.isEmpty() || !others.stream().allMatch(kept::hasContentOf)) {
      report.skipPath(
          entry.path(), "it has a conflict between other versions too; resolve that first");
      return completedFuture(null);
    }
    if (skipIfBlocked(node, entry.path())) {
      return completedFuture(null);
    }
    return FolderContext.recoverFromFailure(
        BusyRetry.runAttempts(
                context,
                () ->
                    restorations
                            .getEntry(entry.path())
                            .view()
                            .getVersionDots()
                            .equals(entry.view().getVersionDots())
                        ? restorations.keepVersion(entry.path(), kept)
                        : failedFuture(createChangedPathError()))
            .thenCompose(_ -> {
              report.countResolution();
              tree.addResolution(entry, kept.node());
              return markChanged(
                  kept.node(),
                  "saved concurrently by %s, whose version is kept".formatted(kept.getWriter()));
            }),
        error -> report.skipPath(entry.path(), Errors.describeError(error)));
  }

  /** Lists {@code node} as changed, unless an earlier undo has restored its content. */
  private CompletableFuture<Void> markUnlessUndone(
      FileId node, Predecessors predecessors, List<Version> others) {
    boolean isUndone =
        listVersions(predecessors.getAllDots()).stream()
            .anyMatch(version -> others.stream().anyMatch(version::hasContentOf));
    return isUndone
        ? completedFuture(null)
        : markChanged(
            node,
            others.isEmpty()
                ? "another device has also deleted or restored it"
                : describeWriter(others));
  }

  /** Removes the new directories that are empty, deepest first, and publishes all removals. */
  private CompletableFuture<Void> removeDirectories(Consumer<FileId> onRemaining) {
    Map<Integer, List<FileId>> nodesByDepth = new TreeMap<>(Comparator.reverseOrder());
    for (FileId node : newDirectories) {
      nodesByDepth
          .computeIfAbsent(PathKeys.countLevels(tree.resolveNode(node)), _ -> new ArrayList<>())
          .add(node);
    }
    CompletableFuture<Void> done = completedFuture(null);
    for (List<FileId> nodes : nodesByDepth.values()) {
      done =
          done.thenCompose(
              _ -> tree.visitInPages(nodes, node -> removeDirectory(node, onRemaining)));
    }
    return done.thenCompose(_ -> awaitSynced.get());
  }

  private CompletableFuture<Void> removeDirectory(FileId node, Consumer<FileId> onRemaining) {
    String path = tree.findPath(node);
    if (path == null) {
      return completedFuture(null);
    }
    PathOutcome outcome =
        new PathOutcome(Outcome.REMOVED, restorations.getPresentPath(path), null, null);
    return FolderContext.recoverFromFailure(
        removePath(node, path)
            .thenRun(() -> {
              newDirectories.remove(node);
              report.addOutcome(outcome);
            }),
        _ -> onRemaining.accept(node));
  }

  private CompletableFuture<Void> selectMove(Move move, List<Move> selected) {
    FileId node = move.chain().getNode();
    String path = tree.findPath(node);
    if (path == null || newNodes.contains(node)) {
      return completedFuture(null);
    }
    if (tree.hasLink(move.chain().link())) {
      selected.add(move);
      if (!plan.deletedDots()
          .intersect(restorations.getEntry(path).view().getVersionDots())
          .isEmpty()) {
        return markChanged(node, "another device has deleted it, and a rename has kept it");
      }
    } else if (!path.equals(tree.resolveLocation(move.source()))) {
      return markChanged(node, "renamed since");
    }
    return completedFuture(null);
  }

  private CompletableFuture<Void> addOverwrite(Edit edit) {
    FileId node = edit.chain().getNode();
    Link link = tree.findLink(node);
    if (link == null) {
      return markChanged(node, "deleted since");
    }
    return edit.predecessors().formerDots().isEmpty() || skipIfBlocked(node, tree.resolveNode(node))
        ? completedFuture(null)
        : addRemoval(new Removal(edit.chain().withLink(link), edit.predecessors(), false), true);
  }

  private CompletableFuture<Void> addRemoval(Removal removal, boolean isOverwrite) {
    FileId removedNode = removal.chain().getNode();
    DotSet formerDots = removal.predecessors().formerDots();
    if (formerDots.isEmpty()) {
      return removal.isResolution()
          ? completedFuture(null)
          : markUnlessUndone(
              removedNode,
              removal.predecessors(),
              listOtherVersions(restorations.getEntry(tree.resolveNode(removedNode))));
    }
    int linkBits = removal.chain().link().modes().getPermissions().bits();
    for (Dot dot : formerDots.listDots()) {
      Version version = formerVersions.get(dot);
      // A choice in a conflict also removes the versions of other nodes, which may have moved
      // there.
      FileId node =
          version != null && plan.locations().containsKey(version.node())
              ? version.node()
              : removedNode;
      if (version != null && !(version.item() instanceof Item.Symlink)) {
        // The link has the chmods since the former save. No restriction is lifted.
        boolean isOwnerOnly =
            version.item().permissions().isOwnerOnly()
                || plan.isRestricted(node)
                || plan.isRestricted(removedNode)
                || renamedFiles.isRestricted(version);
        version =
            version.withPermissions(
                Permissions.of(linkBits | (isOwnerOnly ? Permissions.OWNER_ONLY : 0)));
      }
      boolean isSameNode = node.equals(removedNode);
      restorationsByPath
          .computeIfAbsent(tree.resolveNode(node), _ -> new ArrayList<>(1))
          .add(
              new Restoration(
                  node, version, removal.isResolution() || !isSameNode, isOverwrite && isSameNode));
    }
    return completedFuture(null);
  }

  private CompletableFuture<Void> restorePath(String path, List<Restoration> restored) {
    Entry entry = restorations.getEntry(path);
    List<Version> others = listOtherVersions(entry);
    List<Version> rivals =
        Stream.concat(
                others.stream(),
                restored.stream().flatMap(restoration -> Stream.ofNullable(restoration.version())))
            .toList();
    List<Version> versions = new ArrayList<>(1);
    for (Restoration restoration : restored) {
      Version version = restoration.version();
      if (version == null) {
        report.skipPath(restorations.getPresentPath(path), "its former version has expired");
      } else if (!isOverwritten(version.dot(), rivals)
          && (others.isEmpty()
              || restoration.isResolution()
              || (entry.showsDirectory()
                  && (version.item() instanceof Item.Directory || !entry.hasLiveFile())))) {
        versions.add(version);
      } else if (!others.isEmpty() && others.stream().noneMatch(version::hasContentOf)) {
        renamedFiles.addBlockedVersion(version, path, "is in use");
        reasonsByChangedNode.putIfAbsent(restoration.node(), describeWriter(others));
      }
    }
    if (versions.isEmpty()) {
      return completedFuture(null);
    }
    BooleanSupplier isInPlace =
        () -> restored.stream().allMatch(restoration -> path.equals(findTargetPath(restoration)));
    CompletableFuture<Boolean> isChanged;
    if (!isInPlace.getAsBoolean()) {
      isChanged = failedFuture(createChangedPathError());
    } else if (others.isEmpty() && entry.isConflict() && !entry.showsDirectory()) {
      isChanged = failedFuture(new IOException("the path has a conflict; resolve it first"));
    } else {
      isChanged =
          tree.ensureParent(new Location(restored.getFirst().node(), "", null), path)
              .thenCompose(_ -> writeVersions(entry, versions, others, isInPlace));
    }
    PathOutcome outcome =
        new PathOutcome(Outcome.RESTORED, restorations.getPresentPath(path), null, null);
    return report.observeChange(
        outcome,
        isChanged,
        () -> {
          String movedPath = findTargetPath(restored.getFirst());
          // Of several versions, one may have been written already.
          if (restored.size() == 1 && movedPath != null && !movedPath.equals(path)) {
            return Optional.of(restorePath(movedPath, restored));
          }
          versions.forEach(
              version -> renamedFiles.addBlockedVersion(version, path, "was not restored"));
          return Optional.empty();
        });
  }

  /** Changes with a colleague's rename of the node or an ancestor. Null after a delete of it. */
  private @Nullable String findTargetPath(Restoration restoration) {
    FileId node = restoration.node();
    return restoration.isOverwrite() ? tree.findPath(node) : tree.resolveNode(node);
  }

  /**
   * Beside {@code others}, the versions become ordinary files with the names of conflict copies.
   */
  private CompletableFuture<Boolean> writeVersions(
      Entry entry, List<Version> versions, List<Version> others, BooleanSupplier isInPlace) {
    CompletableFuture<Boolean> isChanged = completedFuture(false);
    for (Version version : versions) {
      if (version.item() instanceof Item.Directory(Permissions permissions)) {
        isChanged =
            tree.ensureDirectory(
                entry.path(), permissions.isOwnerOnly() ? Map.of(entry.path(), version) : Map.of());
      }
    }
    Projection former =
        Projection.projectVersions(
            Stream.concat(others.stream(), versions.stream())
                .distinct()
                .sorted(Comparator.comparing(Version::dot))
                .toList(),
            context.deviceName(),
            restorations.isPlannedDirectory(entry.path())
                || (!entry.hasLiveFile()
                    && !restorationsByPath
                        .subMap(entry.path() + "/", entry.path() + "0")
                        .isEmpty()));
    for (RestorePlanner.Step step :
        RestorePlanner.planSteps(former, entry, Set.of(), context.deviceName())) {
      if (others.stream().noneMatch(step.version()::hasContentOf)) {
        isChanged =
            replaceUndone(
                    step.path(),
                    isInPlace,
                    () ->
                        restorations.restorePath(
                            step.path(), step.version(), step.mayReplace(), Lane.BULK))
                .thenCombine(isChanged, Boolean::logicalOr);
      }
    }
    return isChanged;
  }

  /** The check and the start of each attempt share a loop task, so no merge can come between. */
  private CompletableFuture<Boolean> replaceUndone(
      String path, BooleanSupplier isInPlace, BusyRetry.Attempt attempt) {
    return BusyRetry.runAttempts(
        context,
        () ->
            isInPlace.getAsBoolean() && listOtherVersions(restorations.getEntry(path)).isEmpty()
                ? attempt.startAttempt()
                : failedFuture(createChangedPathError()));
  }

  private static IOException createChangedPathError() {
    return new IOException("the path changed during the undo; repeat the undo");
  }

  /** Returns the versions of {@code entry} that the undo must neither replace nor remove. */
  private List<Version> listOtherVersions(Entry entry) {
    return entry.getLive().stream()
        .filter(version -> !plan.isUndone(version.dot()) || retainedNodes.contains(version.node()))
        .toList();
  }

  private static String describeWriter(List<Version> versions) {
    return "has a version by " + versions.getFirst().getWriter();
  }

  private CompletableFuture<Void> markChanged(FileId node, String reason) {
    reasonsByChangedNode.putIfAbsent(node, reason);
    return completedFuture(null);
  }

  private CompletableFuture<Void> reportChangedNode(Map.Entry<FileId, String> changed) {
    report.addOutcome(
        new PathOutcome(
            Outcome.CHANGED_SINCE,
            restorations.getPresentPath(tree.resolveNode(changed.getKey())),
            null,
            changed.getValue()));
    return completedFuture(null);
  }
}
