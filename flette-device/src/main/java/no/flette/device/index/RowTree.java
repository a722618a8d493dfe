package no.flette.device.index;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import no.flette.core.Chain;
import no.flette.core.Dot;
import no.flette.core.FileId;
import no.flette.core.LiveRecord;
import no.flette.core.NodeState;
import no.flette.core.NodeView;
import no.flette.core.PathKeys;
import no.flette.core.PathView;
import no.flette.core.Permissions;
import no.flette.core.RecordId;
import no.flette.core.Version;
import no.flette.core.WorkingTree;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import org.jspecify.annotations.Nullable;

/** The local rows as the {@link WorkingTree} of one action. */
public final class RowTree implements WorkingTree {
  private final FolderIndex index;
  private final Predicate<String> isActedOn;
  private final boolean showsAllRows;
  private final Map<String, PathView> overridesByPath = new HashMap<>();
  private final Set<String> vacatedPaths = new HashSet<>();
  private @Nullable String movingRoot;
  private long restrictionNanos = Long.MAX_VALUE;

  /**
   * Creates a tree without vanished files and duplicates, because their user has not chosen to keep
   * them.
   *
   * @param isActedOn selects the paths whose rows count even if they have vanished
   */
  public RowTree(FolderIndex index, Predicate<String> isActedOn) {
    this(index, isActedOn, /* showsAllRows= */ false);
  }

  private RowTree(FolderIndex index, Predicate<String> isActedOn, boolean showsAllRows) {
    this.index = index;
    this.showsAllRows = showsAllRows;
    // isActedOn may read the disk, and each row that an action has used must apply its result.
    Map<String, Boolean> resultsByPath = new HashMap<>();
    this.isActedOn = path -> resultsByPath.computeIfAbsent(path, isActedOn::test);
  }

  /**
   * Creates a tree that includes vanished files and duplicates. It never calls {@link
   * RowCapture#isDuplicate}, which reads such a tree, and would recurse along a cycle of renames.
   */
  public static RowTree ofAllRows(FolderIndex index) {
    return new RowTree(index, _ -> true, /* showsAllRows= */ true);
  }

  /** Makes the action see {@code view} at {@code path}, and leave the rows there unchanged. */
  public void overrideView(String path, PathView view) {
    overridesByPath.put(path, view);
  }

  /**
   * Makes the action see the rows of {@code path} at {@code otherPath}, from which it moves them.
   */
  public void moveView(String path, String otherPath) {
    overrideView(otherPath, getView(path));
    vacatedPaths.add(path);
  }

  /** Omits from {@link #listPaths} the rows below {@code root}, whose chains lack its rename. */
  public void setMovingRoot(String root) {
    movingRoot = root;
  }

  /**
   * Omits from {@link #listDependents} the files whose change time is after {@code changeNanos}, or
   * that the installer has made owner-only. They were installed after the user's chmod, so they
   * inherit it as a concurrent one.
   */
  void setRestrictionTime(long changeNanos) {
    restrictionNanos = changeNanos;
  }

  @Override
  public PathView getView(String path) {
    PathView override = vacatedPaths.contains(path) ? PathView.EMPTY : overridesByPath.get(path);
    if (override != null) {
      return override;
    }
    PathView view = PathView.EMPTY;
    for (LocalFile row : listRows(path).values()) {
      view = view.isEmpty() ? row.view() : view.mergeView(row.view());
    }
    return view.nodes().size() < 2 || isActedOn.test(path) ? view : omitDeletedDirectories(view);
  }

  /** An action in the successor of such a directory would save it again, and could name it. */
  private PathView omitDeletedDirectories(PathView view) {
    Set<FileId> deleted = getDeletedDirectories();
    List<NodeView> nodes =
        view.nodes().stream()
            .filter(node -> !node.isDerived() || !deleted.contains(node.getId()))
            .toList();
    return nodes.stream().anyMatch(NodeView::isDirectory) ? new PathView(nodes) : view;
  }

  private Set<FileId> getDeletedDirectories() {
    return index.getMoves().inodes().getFormerFiles().getDeletedDirectories();
  }

  @Override
  public Permissions getDirectoryPermissions(String path) {
    LocalFile row = index.getEntry(path).getMain();
    return row != null && row.isDirectory()
        ? row.snapshot().stat().permissions().withoutPartialMark()
        : Permissions.DEFAULT;
  }

  @Override
  public boolean hasVanished(String path) {
    LocalFile row = index.getEntry(path).getMain();
    return row != null && row.isRemoved();
  }

  @Override
  public boolean isHomeOfAbsentNode(String path) {
    return index.isHomeOfAbsentNode(path);
  }

  @Override
  public @Nullable Chain findChain(FileId directory) {
    return index.findChain(directory);
  }

  @Override
  public List<LiveRecord> listDisabledKeeps(RecordId guard) {
    boolean isReplaced = getDeletedDirectories().contains(guard.node());
    List<String> vanishedPaths =
        index.listLocalPaths(guard.node()).stream()
            .filter(path -> {
              LocalFile row = index.getEntry(path).local();
              return row != null && (isReplaced || row.isRemoved());
            })
            .toList();
    return index.listDisabledKeeps(guard).stream()
        .filter(keep -> !hasRowBelow(keep, vanishedPaths) && !keepsUnseenVersion(keep))
        .toList();
  }

  /**
   * A live version that this working copy lacks survives the delete of its directory. Without
   * {@code keep}, it would return to the name that the directory had at its save.
   */
  private boolean keepsUnseenVersion(LiveRecord keep) {
    NodeState node = index.getState(keep.getNode());
    Dot keptDot = Objects.requireNonNull(keep.findVersion()).dot();
    // A move in log format 2 gives the version of a directory another node.
    boolean isShownAsMoved =
        node.id().isLegacyDirectory()
            && index.getHomeState(node.id().homePath()).live().stream()
                .filter(record -> record.dot().equals(keptDot))
                .anyMatch(record -> !index.listLocalPaths(record.getNode()).isEmpty());
    // The SAVE of a version that is not dead may have yet to arrive.
    return !isShownAsMoved
        && index.listLocalPaths(node.id()).isEmpty()
        && (node.hasEnabledRecord() || !node.deadDots().containsDot(keptDot));
  }

  /**
   * The delete of such a row replaces {@code keep}. Until then the KEEP supplies the name of the
   * deleted directory, for which the file's SAVE has an earlier one. A file that is also in the
   * directory's successor has no such delete.
   */
  private boolean hasRowBelow(LiveRecord keep, List<String> directories) {
    return index.listLocalPaths(keep.getNode()).stream()
        .filter(path -> PathKeys.findAncestor(path, directories::contains) != null)
        .map(path -> Objects.requireNonNull(index.getEntry(path).local()))
        .map(row -> row.view().findNode(keep.getNode()))
        .anyMatch(node -> node != null && node.getBase().containsDot(keep.dot()));
  }

  @Override
  public NodeState getState(FileId node) {
    return index.getState(node);
  }

  @Override
  public List<String> listPaths(FileId node) {
    return index.listLocalPaths(node).stream()
        .map(path -> Objects.requireNonNull(index.getEntry(path).local()).getOwnerPath(path))
        .distinct()
        .filter(path -> movingRoot == null || !PathKeys.isWithin(path, movingRoot))
        .filter(path -> getView(path).findNode(node) != null)
        .toList();
  }

  @Override
  public List<FileId> listDependents(FileId source) {
    return index.listDependents(source).stream().filter(this::predatesRestriction).toList();
  }

  private boolean predatesRestriction(FileId node) {
    return index.listLocalPaths(node).stream()
        .map(path -> Objects.requireNonNull(index.getEntry(path).local()))
        .map(row -> row.snapshot().stat())
        .anyMatch(stat ->
            restrictionNanos == Long.MAX_VALUE
                || (stat.changeNanos() <= restrictionNanos && !stat.permissions().isOwnerOnly()));
  }

  FolderIndex getIndex() {
    return index;
  }

  /** Adds to {@code rowsByPath} the rows of {@code path} after they have applied {@code view}. */
  void applyView(String path, PathView view, Map<String, @Nullable LocalFile> rowsByPath) {
    if (overridesByPath.containsKey(path)) {
      return;
    }
    listRows(path).forEach((rowPath, row) -> rowsByPath.put(rowPath, applyView(row, view)));
    if (index.getEntry(path).local() == null && !view.listDirectories().isEmpty()) {
      // A save can be captured after its directory was removed, whose delete must then follow.
      LocalFile row = LocalFile.ofUnpublished(Snapshot.ofDirectory(Permissions.DEFAULT), null);
      rowsByPath.put(path, applyView(row, view));
    }
  }

  /** Returns {@code row} with its part of {@code view}. */
  static LocalFile applyView(LocalFile row, PathView view) {
    PathView files =
        row.view().listFiles().isEmpty() ? PathView.EMPTY : view.selectVersions(row.base());
    if (row.copy() != null && files.getVersionDots().isEmpty()) {
      // Until the installer removes it, no action may keep or delete its replaced version.
      return row.withCopy(new LocalFile.Copy(row.copy().ownerPath(), /* isIncoming= */ true));
    }
    PathView own = row.isDirectory() ? view.selectDirectories().mergeView(files) : files;
    if (row.isUnpublished() && !row.view().isEmpty()) {
      return row.withView(own, row.version());
    }
    Dot dot = row.version() == null ? null : row.version().dot();
    Version version =
        own.listVersions().stream()
            .min(Comparator.comparing(shown -> !shown.dot().equals(dot)))
            .orElse(null);
    if (own.isEmpty()) {
      // A directory that a merged move has left behind had no node before the action either.
      return row.isDirectory() && row.view().isEmpty() ? row : row.markUnpublished(own);
    }
    LocalFile updated = row.withView(own, version).markPublished();
    return row.version() == null
        ? updated
        : updated.deferRestriction(row.version().item().permissions());
  }

  /** Returns the main row of {@code path} and those of its conflict copies. */
  Map<String, LocalFile> listRows(String path) {
    Entry entry = index.getEntry(path);
    Map<String, LocalFile> rowsByPath = new LinkedHashMap<>();
    LocalFile main = entry.getMain();
    if (main != null && (main.isDirectory() || isShown(path, main))) {
      rowsByPath.put(path, main);
    }
    if (entry.copyPaths().isEmpty()) {
      return rowsByPath;
    }
    for (String copyPath : entry.copyPaths()) {
      LocalFile copy = Objects.requireNonNull(index.getEntry(copyPath).local());
      if (copy.isConflictCopy()
          && isShown(copyPath, copy)
          && (isActedOn.test(copyPath) || main == null || !main.isRemovedBefore(copy))) {
        rowsByPath.put(copyPath, copy);
      }
    }
    List<LocalFile> rows = List.copyOf(rowsByPath.values());
    rowsByPath
        .entrySet()
        .removeIf(
            row -> isSuperseded(row.getValue(), rows, entry) && !isActedOn.test(row.getKey()));
    return rowsByPath;
  }

  /**
   * Returns whether {@code copy} only awaits its removal, because one of {@code rows} shows its
   * author's later save. An action that kept it would bring back an overwritten version.
   */
  private static boolean isSuperseded(LocalFile copy, List<LocalFile> rows, Entry owner) {
    Version version = copy.copy() == null ? null : copy.version();
    return version != null
        && !owner.view().getVersionDots().containsDot(version.dot())
        && rows.stream()
            .flatMap(row -> row.view().listVersions().stream())
            .anyMatch(other ->
                other.node().equals(version.node())
                    && other.author().equals(version.author())
                    && other.editCount() > version.editCount());
  }

  private boolean isShown(String path, LocalFile row) {
    return showsAllRows
        || !(row.isRemoved() || RowCapture.isDuplicate(index, path, row))
        || isActedOn.test(path);
  }
}
