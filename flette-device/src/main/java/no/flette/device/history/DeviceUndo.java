package no.flette.device.history;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.Link;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.core.Projection;
import no.flette.core.Version;
import no.flette.device.engine.Restorations;
import no.flette.device.history.UndoStatus.Outcome;
import no.flette.device.history.UndoStatus.PathOutcome;
import no.flette.device.index.rows.Entry;
import no.flette.device.work.FolderContext;
import no.flette.grid.history.UndoPlan;
import no.flette.grid.history.UndoPlan.Edit;
import no.flette.grid.history.UndoPlan.Location;
import no.flette.grid.history.UndoPlan.Move;
import no.flette.grid.history.UndoPlan.Removal;
import no.flette.platform.Errors;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Applies an {@link UndoPlan} to the working copy, from which it is published like a user's work.
 * It removes what the device added, then reverts its renames, and then restores what it replaced. A
 * path is overwritten or removed only while all of its versions are those of the undone records.
 */
final class DeviceUndo {
  /** A former version of {@code node}, which is null if it has expired. */
  private record Restoration(FileId node, @Nullable Version version, boolean isResolution) {}

  private final FolderContext context;
  private final Restorations restorations;
  private final UndoPlan plan;
  private final Map<Dot, Version> formerVersions;
  private final UndoReport report;
  private final Supplier<CompletableFuture<Void>> awaitSynced;
  private final UndoTree tree;
  private final List<Edit> overwrites = new ArrayList<>();
  private final Set<FileId> newDirectories = new LinkedHashSet<>();
  private final Map<String, List<Restoration>> restorationsByPath = new TreeMap<>();
  private final Map<FileId, String> reasonsByChangedNode = new LinkedHashMap<>();
  private final Set<FileId> newNodes = new HashSet<>();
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
  }

  CompletableFuture<Void> applyPlan(boolean isDryRun) {
    List<Move> moves = new ArrayList<>();
    // An interrupted undo may have removed these files already.
    listFormerVersions(plan.collectRestrictedDots()).forEach(renamedFiles::addRestriction);
    return awaitSynced
        .get()
        .thenCompose(_ -> tree.visitInPages(plan.moves(), tree::addMove))
        .thenCompose(_ -> tree.visitInPages(plan.removals(), this::checkFormerPath))
        .thenCompose(_ -> tree.visitInPages(plan.edits(), this::undoEdit))
        // A new directory can have a renamed entry's former name, or contain renamed entries.
        .thenCompose(_ -> removeDirectories(_ -> {}))
        .thenCompose(_ -> tree.visitInPages(tree.listMoves(), move -> selectMove(move, moves)))
        .thenCompose(_ ->
            new UndoMoves(context, restorations, tree, report, awaitSynced)
                .undoMoves(moves, isDryRun))
        .thenCompose(_ ->
            removeDirectories(
                node -> reasonsByChangedNode.put(node, "a new directory with other entries")))
        .thenCompose(_ -> tree.visitInPages(overwrites, this::addOverwrite))
        .thenCompose(_ -> tree.visitInPages(plan.removals(), this::addRemoval))
        .thenCompose(_ ->
            tree.visitInPages(
                restorationsByPath.entrySet(), path -> restorePath(path.getKey(), path.getValue())))
        .thenCompose(
            _ -> tree.visitInPages(reasonsByChangedNode.entrySet(), this::reportChangedNode))
        .thenCompose(_ -> context.index().getTransactions().syncStore(Lane.INTERACTIVE));
  }

  /** Records the versions of {@code removal} whose path a colleague has given to another file. */
  private CompletableFuture<Void> checkFormerPath(Removal removal) {
    FileId node = removal.chain().getNode();
    if (removal.isResolution() || tree.findPath(node) != null) {
      return completedFuture(null);
    }
    String path = tree.resolveNode(node);
    List<Version> others = listOtherVersions(context.index().getEntry(path));
    if (others.stream().anyMatch(other -> !tree.hasMove(other.node()))) {
      listFormerVersions(removal.formerDots()).stream()
          .filter(version -> others.stream().noneMatch(version::hasContentOf))
          .forEach(version -> renamedFiles.addOccupiedPath(version, path));
    }
    return completedFuture(null);
  }

  private CompletableFuture<Void> undoEdit(Edit edit) {
    FileId node = edit.chain().getNode();
    boolean isNew = edit.formerDots().isEmpty();
    if (isNew) {
      newNodes.add(node);
    }
    String path = tree.findPath(node);
    if (path == null) {
      return isNew ? completedFuture(null) : markChanged(node, "deleted since");
    }
    if (isNew && !tree.hasLink(edit.chain().link())) {
      return markChanged(node, "renamed since");
    }
    if (edit.isDirectory()) {
      newDirectories.add(node);
      return completedFuture(null);
    }
    Entry entry = context.index().getEntry(path);
    List<Version> others = listOtherVersions(entry);
    if (!others.isEmpty()) {
      return keepOtherVersions(edit, entry, others);
    }
    if (isNew) {
      return removeNewFile(entry);
    }
    overwrites.add(edit);
    return completedFuture(null);
  }

  private CompletableFuture<Void> removeNewFile(Entry entry) {
    String path = entry.path();
    for (Version version : entry.getLive()) {
      String formerPath = renamedFiles.findOccupiedPath(version);
      if (formerPath != null) {
        report.skipRename(path, formerPath);
        return completedFuture(null);
      }
      if (entry.view().getPermissions().isOwnerOnly()) {
        renamedFiles.addRestriction(version);
      }
    }
    return report.observeChange(
        Outcome.REMOVED,
        path,
        null,
        replaceUndone(path, () -> restorations.removePath(path, Lane.BULK)));
  }

  private List<Version> listFormerVersions(DotSet dots) {
    return dots.listDots().stream().map(formerVersions::get).filter(Objects::nonNull).toList();
  }

  /** Resolves a conflict between {@code edit} and one colleague's concurrent version. */
  private CompletableFuture<Void> keepOtherVersions(Edit edit, Entry entry, List<Version> others) {
    List<Version> former = listFormerVersions(edit.formerDots());
    if (!entry.isConflict() || !entry.view().getVersionDots().containsDot(edit.dot())) {
      boolean isUndone = former.stream().anyMatch(others.getFirst()::hasContentOf);
      return isUndone
          ? completedFuture(null)
          : markChanged(edit.chain().getNode(), describeWriter(others));
    }
    // A version that is no successor of the former one was already in conflict with it.
    Version kept = others.getFirst();
    if (others.size() > 1
        || former.stream().anyMatch(version -> version.editCount() >= kept.editCount())) {
      report.skipPath(
          entry.path(), "it has a conflict between other versions too; resolve that first");
      return completedFuture(null);
    }
    return FolderContext.recoverFromFailure(
        restorations
            .keepVersion(entry.path(), kept)
            .thenCompose(_ ->
                markChanged(
                    edit.chain().getNode(),
                    "saved concurrently by %s, whose version is kept".formatted(kept.getWriter()))),
        error -> report.skipPath(entry.path(), Errors.describeError(error)));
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
    return FolderContext.recoverFromFailure(
        replaceUndone(path, () -> restorations.removePath(path, Lane.BULK))
            .thenRun(() -> {
              newDirectories.remove(node);
              report.addOutcome(new PathOutcome(Outcome.REMOVED, path, null, null));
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
    } else if (!path.equals(tree.resolveLocation(move.source()))) {
      return markChanged(node, "renamed since");
    }
    return completedFuture(null);
  }

  private CompletableFuture<Void> addOverwrite(Edit edit) {
    Link link = tree.findLink(edit.chain().getNode());
    return link == null
        ? markChanged(edit.chain().getNode(), "deleted since")
        : addRemoval(new Removal(edit.chain().withLink(link), edit.formerDots(), false));
  }

  private CompletableFuture<Void> addRemoval(Removal removal) {
    FileId node = removal.chain().getNode();
    List<Restoration> restored =
        restorationsByPath.computeIfAbsent(tree.resolveNode(node), _ -> new ArrayList<>(1));
    int linkBits = removal.chain().link().modes().getPermissions().bits();
    for (Dot dot : removal.formerDots().listDots()) {
      Version version = formerVersions.get(dot);
      if (version != null && !(version.item() instanceof Item.Symlink)) {
        // The link has the chmods since the former save. No restriction is lifted.
        boolean isOwnerOnly =
            version.item().permissions().isOwnerOnly()
                || plan.isRestricted(node)
                || renamedFiles.isRestricted(version);
        version =
            version.withPermissions(
                Permissions.of(linkBits | (isOwnerOnly ? Permissions.OWNER_ONLY : 0)));
      }
      restored.add(new Restoration(node, version, removal.isResolution()));
    }
    return completedFuture(null);
  }

  private CompletableFuture<Void> restorePath(String path, List<Restoration> restored) {
    Entry entry = restorations.getEntry(path);
    List<Version> others = listOtherVersions(entry);
    List<Version> versions = new ArrayList<>(1);
    for (Restoration restoration : restored) {
      Version version = restoration.version();
      if (version == null) {
        report.skipPath(path, "its former version has expired");
      } else if (others.isEmpty()
          || restoration.isResolution()
          || (version.item() instanceof Item.Directory && entry.showsDirectory())) {
        versions.add(version);
      } else if (others.stream().noneMatch(version::hasContentOf)) {
        reasonsByChangedNode.putIfAbsent(restoration.node(), describeWriter(others));
      }
    }
    return versions.isEmpty()
        ? completedFuture(null)
        : report.observeChange(
            Outcome.RESTORED,
            path,
            null,
            tree.ensureParent(new Location(restored.getFirst().node(), "", null), path)
                .thenCompose(_ -> writeVersions(entry, versions, others)));
  }

  /**
   * Beside {@code others}, the versions become ordinary files with the names of conflict copies.
   */
  private CompletableFuture<Boolean> writeVersions(
      Entry entry, List<Version> versions, List<Version> others) {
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
            false);
    for (RestorePlanner.Step step : RestorePlanner.planSteps(former, entry, Set.of())) {
      if (others.stream().noneMatch(step.version()::hasContentOf)) {
        isChanged =
            replaceUndone(
                    step.path(),
                    () ->
                        restorations.restorePath(
                            step.path(), step.version(), step.mayReplace(), Lane.BULK))
                .thenCombine(isChanged, Boolean::logicalOr);
      }
    }
    return isChanged;
  }

  /** The check and the start of each attempt share a loop task, so no merge can come between. */
  private CompletableFuture<Boolean> replaceUndone(String path, BusyRetry.Attempt attempt) {
    return BusyRetry.runAttempts(
        context,
        () ->
            listOtherVersions(restorations.getEntry(path)).isEmpty()
                ? attempt.startAttempt()
                : failedFuture(new IOException("the path changed during the undo")));
  }

  private List<Version> listOtherVersions(Entry entry) {
    return entry.getLive().stream()
        .filter(version -> !plan.undoneDots().containsDot(version.dot()))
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
            Outcome.CHANGED_SINCE, tree.resolveNode(changed.getKey()), null, changed.getValue()));
    return completedFuture(null);
  }
}
