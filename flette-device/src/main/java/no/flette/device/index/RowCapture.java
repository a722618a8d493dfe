package no.flette.device.index;

import static no.flette.core.SmallLists.filterList;
import static no.flette.core.SmallLists.mapList;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import no.flette.core.Capture;
import no.flette.core.Change;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.Link;
import no.flette.core.NodeOperation;
import no.flette.core.NodeView;
import no.flette.core.PathKeys;
import no.flette.core.PathView;
import no.flette.core.Permissions;
import no.flette.core.Version;
import no.flette.device.index.local.DirectoryInodes;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.StoredNode;
import org.jspecify.annotations.Nullable;

/**
 * Translates the detected changes of one action for {@link Capture}, and its result into rows.
 * Changes nothing itself. docs/device.md has the table.
 */
public final class RowCapture {
  /** The directory with the nodes {@code origins}, at {@code originPath}, is now {@code path}. */
  public record Replacement(String path, String originPath, List<FileId> origins) {}

  private final List<Replacement> replacements = new ArrayList<>(0);
  private final FolderIndex index;
  private final RowTree tree;
  private final Capture capture;
  private final Map<FileId, Long> removalMillisByDirectory = new HashMap<>();
  private final Set<String> settledPaths = new HashSet<>();

  /** The rows of the paths that the user changed. They override those that the views imply. */
  private final Map<String, @Nullable LocalFile> ownRowsByPath = new LinkedHashMap<>();

  /** {@code capture} must read {@code tree}. */
  public RowCapture(RowTree tree, Capture capture) {
    this.index = tree.getIndex();
    this.tree = tree;
    this.capture = capture;
  }

  /**
   * Reports that the file at {@code path} differs from the projection only by the running rename.
   */
  public void addSettledPath(String path) {
    settledPaths.add(path);
  }

  public boolean isSettled(String path) {
    return settledPaths.contains(path);
  }

  /** Records that absent entries must follow {@code replacement} after this action. */
  public void addReplacement(Replacement replacement) {
    replacements.add(replacement);
  }

  public List<Replacement> listReplacements() {
    return List.copyOf(replacements);
  }

  public RowTree getTree() {
    return tree;
  }

  public Capture getCapture() {
    return capture;
  }

  /** Returns the view of {@code path} after the changes so far. */
  public PathView getView(String path) {
    return Objects.requireNonNullElseGet(
        capture.getChangedViews().get(path), () -> tree.getView(path));
  }

  /** Returns the operations. A directory that vanished after the action keeps its own time. */
  public List<NodeOperation> listOperations() {
    return capture.listOperations().stream()
        .map(operation ->
            !(operation.change() instanceof Change.Remove)
                ? operation
                : operation.withTime(
                    Math.max(
                        operation.timeMillis(),
                        removalMillisByDirectory.getOrDefault(
                            operation.getNode(), Long.MIN_VALUE))))
        .toList();
  }

  /** Returns the dot of the action's new version of a file, or an empty set if it has none. */
  public DotSet getSavedDots() {
    return DotSet.ofDots(
        mapList(
            filterList(
                capture.listOperations(),
                operation ->
                    operation.change() instanceof Change.Save save
                        && !(save.item() instanceof Item.Directory)),
            NodeOperation::getProvisionalDot));
  }

  /** Returns, by path, the rows to store together with the operations; null deletes a row. */
  public Map<String, @Nullable LocalFile> computeRows() {
    Map<String, @Nullable LocalFile> rowsByPath = new LinkedHashMap<>();
    capture.getChangedViews().forEach((path, view) -> tree.applyView(path, view, rowsByPath));
    rowsByPath.putAll(ownRowsByPath);
    return rowsByPath;
  }

  /** Adds the creation, the edit or the new attributes of a file, link or directory. */
  public void addSave(Save save) {
    String path = save.path();
    LocalFile row = index.getEntry(path).local();
    if (save.item().permissions().isOwnerOnly() && save.snapshot().isFile()) {
      tree.setRestrictionTime(save.snapshot().stat().changeNanos());
    }
    if (row != null && changesOnlyAttributes(row, save)) {
      addAttributes(row, save);
      return;
    }
    if (save.ownerPath() != null) {
      addConflictCopy(save, save.ownerPath());
      return;
    }
    LocalFile main = index.getEntry(path).getMain();
    PathView view =
        save.item() instanceof Item.Directory ? saveDirectory(main, save) : saveFile(main, save);
    if (row != null && row.isConflictCopy()) {
      removeVersions(path, row);
    }
    updateRemovedCopies(save);
    Version version = view.listVersions().stream().findFirst().orElse(null);
    ownRowsByPath.put(
        path,
        main != null && !save.snapshot().isDirectory() && hasChildRows(path, main)
            ? main.markUnpublished(view.mergeView(getView(path).selectDirectories()))
            : LocalFile.ofView(null, view, version, save.snapshot(), save.diskName())
                .deferRestriction(save.item().permissions()));
  }

  /** Adds the delete of the entry at {@code path}. A directory must have no child rows. */
  public void addDelete(String path) {
    LocalFile row = Objects.requireNonNull(index.getEntry(path).local());
    if ((row.copy() == null || row.isConflictCopy())
        && (row.isDirectory() || !isDuplicate(index, path, row))) {
      removeVersions(path, row);
      if (row.isDirectory()) {
        removeDirectory(path);
      }
      removeVanishedAncestors(path);
    }
    ownRowsByPath.put(path, null);
  }

  /**
   * Adds the delete of {@code path}, whose file became that of {@code save}. If that is owner-only,
   * a chmod precedes the delete, so that concurrent changes of the old node are owner-only too.
   */
  public void addSourceDelete(String path, Save save) {
    LocalFile row = Objects.requireNonNull(index.getEntry(path).local());
    if (row.copy() == null
        && row.snapshot().isFile()
        && save.item().permissions().isOwnerOnly()
        && !isDuplicate(index, path, row)) {
      int bits = new PathView(getView(path).listFiles()).getPermissions().bits();
      capture.changePermissions(
          path, /* isDirectory= */ false, Permissions.of(bits | Permissions.OWNER_ONLY));
    }
    addDelete(path);
  }

  /**
   * Adds the deletes of {@code directories}, children first, and the creation of their successors.
   */
  public void addRecreations(List<String> directories) {
    Map<String, List<FileId>> sourcesByPath = new HashMap<>();
    for (String path : directories) {
      sourcesByPath.put(path, takeSources(path));
      removeDirectory(path);
    }
    for (String path : directories.reversed()) {
      capture.createDirectory(
          path,
          tree.getDirectoryPermissions(path),
          Objects.requireNonNull(sourcesByPath.get(path)));
    }
  }

  /** Like a file, a directory is made from the one that it replaces, and from its origin. */
  private List<FileId> takeSources(String path) {
    DirectoryInodes inodes = index.getMoves().inodes();
    List<FileId> origins = inodes.listOrigins(path);
    inodes.setOrigins(path, List.of());
    Stream<FileId> replaced =
        getView(path).listDirectories().stream()
            .filter(node -> !node.hasInstalledRestriction())
            .map(NodeView::getId);
    return Stream.concat(origins.stream(), replaced).toList();
  }

  /** Adds the rename of a file. Its copies keep their names until the installer replaces them. */
  public void addFileMove(String sourcePath, String targetPath, @Nullable String diskName) {
    Entry source = index.getEntry(sourcePath);
    // The target has no main row. Versions that only its copies show were not overwritten.
    tree.overrideView(targetPath, PathView.EMPTY);
    capture.moveFile(sourcePath, targetPath);
    PathView view = getView(targetPath);
    LocalFile main = RowTree.applyView(Objects.requireNonNull(source.getMain()), view);
    ownRowsByPath.put(sourcePath, null);
    ownRowsByPath.put(targetPath, main.withDiskName(diskName).markPresent());
    for (String copyPath : source.copyPaths()) {
      LocalFile copy = Objects.requireNonNull(index.getEntry(copyPath).local());
      if (copy.isConflictCopy()) {
        LocalFile moved = copy.withCopy(new LocalFile.Copy(targetPath, false));
        ownRowsByPath.put(copyPath, copy.isRemoved() ? moved : RowTree.applyView(moved, view));
      }
    }
  }

  /** Adds the moves of the nodes at {@code sourcePath}, without changing a row's path. */
  public void addNodeMoves(String sourcePath, String targetPath) {
    PathView view = getView(sourcePath);
    if (!view.listFiles().isEmpty()) {
      capture.moveFile(sourcePath, targetPath);
    }
    if (!view.listDirectories().isEmpty()) {
      capture.finishDirectoryMove(capture.beginDirectoryMove(sourcePath, targetPath), sourcePath);
    }
  }

  /** Adds a new node at {@code ownerPath}, which conflicts with the main file there. */
  private void addConflictCopy(Save save, String ownerPath) {
    capture.createConflictCopy(
        ownerPath, save.item(), Objects.requireNonNull(save.source()).view());
    PathView view = getView(ownerPath).selectVersions(getSavedDots());
    ownRowsByPath.put(
        save.path(),
        LocalFile.ofView(
                new LocalFile.Copy(ownerPath, /* isIncoming= */ false),
                view,
                view.listVersions().getFirst(),
                save.snapshot(),
                save.diskName())
            .deferRestriction(save.item().permissions()));
  }

  private static boolean changesOnlyAttributes(LocalFile row, Save save) {
    return !row.isUnpublished()
        && !row.view().isEmpty()
        && row.snapshot().hasContentOf(save.snapshot())
        && !(save.isReplacement() && !row.isDirectory())
        && (save.source() == null || row.copy() != null);
  }

  private void addAttributes(LocalFile row, Save save) {
    if (row.isDirectory()
        && index.getMoves().inodes().removeWidenedPath(save.path())
        && !save.item().permissions().isOwnerOnly()
        && hasUninstalledDescendant(save.path())) {
      // No chmod is published, because it would expose files that the new directory never had.
      ownRowsByPath.put(
          save.path(),
          row.withSnapshot(save.snapshot())
              .withDiskName(save.diskName())
              .markPresent()
              .deferRestriction(save.item().permissions()));
      return;
    }
    String ownerPath = row.getOwnerPath(save.path());
    Permissions shown =
        Link.combinePermissions(row.view().nodes().stream().map(NodeView::link).toList());
    Permissions before = row.snapshot().stat().permissions();
    Permissions after = save.snapshot().stat().permissions();
    Permissions permissions =
        row.copy() == null
            ? shown.applyChange(before, after)
            : shown.applyChange(selectOwnerOnly(before), selectOwnerOnly(after));
    if (!permissions.equals(shown) && !(save.item() instanceof Item.Symlink)) {
      capture.changePermissions(ownerPath, row.isDirectory(), permissions);
      // The other files of a conflict keep their rows until the installer has changed their modes.
      ownRowsByPath.putAll(tree.listRows(ownerPath));
    }
    if (row.copy() == null
        && save.item() instanceof Item.File file
        && !row.snapshot().withPermissions(after).hasAttributesOf(save.snapshot().stat())) {
      capture.changeModifiedTime(ownerPath, row.base(), file.modifiedNanos());
    }
    ownRowsByPath.put(
        save.path(),
        RowTree.applyView(row.withSnapshot(save.snapshot()), getView(ownerPath))
            .withDiskName(save.diskName())
            .markPresent());
  }

  /** The other permissions of a conflict copy stay local. */
  private static Permissions selectOwnerOnly(Permissions permissions) {
    return Permissions.of(permissions.bits() & Permissions.OWNER_ONLY);
  }

  /** Returns the view of the directory, which replaces the files that {@code main} has applied. */
  private PathView saveDirectory(@Nullable LocalFile main, Save save) {
    String path = save.path();
    if (main != null) {
      removeVersions(path, main);
    }
    if (getView(path).listDirectories().isEmpty()) {
      capture.createNode(path, save.item(), PathView.EMPTY);
    }
    return getView(path).selectDirectories();
  }

  /** Returns the projection of {@code node} alone, which is empty if no path shows it. */
  private PathView getShownView(FileId node) {
    StoredNode stored = index.findNode(node);
    NodeView view = stored == null ? null : index.getEntry(stored.path()).view().findNode(node);
    return view == null ? PathView.EMPTY : new PathView(List.of(view));
  }

  /** Returns the view of the new version. */
  private PathView saveFile(@Nullable LocalFile main, Save save) {
    String path = save.path();
    if (main != null && main.isDirectory() && !hasChildRows(path, main)) {
      removeDirectory(path);
    }
    LocalFile source = save.source();
    DotSet replaced = main == null ? DotSet.EMPTY : main.base();
    if (source != null && source.isConflictCopy() && source.getOwnerPath("").equals(path)) {
      replaced = replaced.computeUnion(source.base());
    } else if (main != null && save.isReplacement()) {
      if (main.isDirectory() || !isDuplicate(index, path, main)) {
        removeVersions(path, main);
      }
      replaced = DotSet.EMPTY;
    }
    Version restored = main == null || !main.view().isEmpty() ? null : main.version();
    if (restored != null && source == null && !restored.dot().isProvisional()) {
      capture.restoreNode(path, save.item(), restored.dot(), getShownView(restored.node()));
    } else if (replaced.isEmpty()) {
      LocalFile origin = source == null && main == null ? index.getEntry(path).local() : source;
      PathView sources = origin == null ? PathView.EMPTY : origin.view();
      capture.createNode(
          path, save.item(), main == null ? sources : sources.mergeView(main.view()));
    } else {
      FileId foreignNode = main == null ? null : main.findRestoredNode();
      capture.saveFile(
          path,
          save.item(),
          replaced,
          findNode(main),
          source != null
              ? source.view()
              : foreignNode == null ? PathView.EMPTY : getShownView(foreignNode));
    }
    return getView(path).selectVersions(getSavedDots());
  }

  /** Removes the versions of files that {@code row}, and no other row of its owner, shows. */
  private void removeVersions(String path, LocalFile row) {
    String ownerPath = row.getOwnerPath(path);
    DotSet removed = getView(ownerPath).selectVersions(row.base()).getVersionDots();
    LocalFile main = index.getEntry(ownerPath).getMain();
    if (row.copy() != null && main != null) {
      removed = removed.computeDifference(main.base());
    }
    if (row.copy() != null && main != null && row.isRemovedBefore(main)) {
      capture.removeEarlierVersions(ownerPath, removed);
    } else if (!removed.isEmpty()) {
      capture.removeVersions(ownerPath, removed);
    }
  }

  /** The deletes of these copies precede {@code save}, although they are captured after it. */
  private void updateRemovedCopies(Save save) {
    for (String copyPath : index.getEntry(save.path()).copyPaths()) {
      LocalFile copy = Objects.requireNonNull(index.getEntry(copyPath).local());
      if (copy.isRemoved()) {
        ownRowsByPath.put(copyPath, copy.addLaterHash(save.snapshot().hash()));
      }
    }
  }

  /**
   * A directory's delete arrives no later than those of its children. Otherwise a device that has
   * renamed it concurrently would remove its files until that delete enables their KEEPs.
   */
  private void removeVanishedAncestors(String path) {
    String parent = PathKeys.getParent(path);
    LocalFile row = parent.isEmpty() ? null : index.getEntry(parent).getMain();
    if (row != null && row.isRemoved()) {
      getView(parent)
          .listDirectories()
          .forEach(node -> removalMillisByDirectory.put(node.getId(), row.removedMillis()));
      removeDirectory(parent);
      removeVanishedAncestors(parent);
    }
  }

  private void removeDirectory(String path) {
    if (getView(path).listDirectories().stream().anyMatch(node -> !node.getBase().isEmpty())) {
      capture.removeDirectory(path);
    }
  }

  /**
   * Returns whether a merged move has left {@code row} behind, and another row shows its nodes at
   * their new path. The removal of such a file is no delete.
   */
  public static boolean isDuplicate(FolderIndex index, String path, LocalFile row) {
    RowTree tree = RowTree.ofAllRows(index);
    return !row.view().isEmpty()
        && row.listNodes().stream()
            .map(index::findNode)
            .allMatch(node ->
                node != null
                    && !node.isHidden()
                    && !node.path().equals(row.getOwnerPath(path))
                    && tree.getView(node.path()).findNode(node.id()) != null
                    && (row.isDirectory()
                        || tree.getView(node.path()).getVersionDots().containsAll(row.base())));
  }

  private boolean hasUninstalledDescendant(String path) {
    return index.listChildren(path).stream()
        .anyMatch(child ->
            child.local() == null
                ? !child.view().isEmpty()
                : child.isLocalDirectory() && hasUninstalledDescendant(child.path()));
  }

  private boolean hasChildRows(String path, LocalFile row) {
    return row.isDirectory()
        && index.listChildren(path).stream().anyMatch(child -> child.local() != null);
  }

  private static @Nullable FileId findNode(@Nullable LocalFile row) {
    return row == null || row.version() == null ? null : row.version().node();
  }
}
