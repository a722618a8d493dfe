package no.flette.device.index.migration;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import no.flette.core.BackupNames;
import no.flette.core.Capture;
import no.flette.core.Change;
import no.flette.core.DirectoryMove;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.LiveRecord;
import no.flette.core.NodeOperation;
import no.flette.core.NodeView;
import no.flette.core.PathKeys;
import no.flette.core.PathView;
import no.flette.core.ServerSet;
import no.flette.core.Version;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.RowCapture;
import no.flette.device.index.RowTree;
import no.flette.device.index.Save;
import no.flette.device.index.local.QueueTable;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.OutboxCommit;
import no.flette.device.index.rows.QueuedOperation;
import no.flette.device.index.rows.RowCodec;
import no.flette.device.index.rows.SpooledFile;
import no.flette.device.index.rows.StoredNode;
import no.flette.device.index.store.Table;
import no.flette.device.proto.OutboxCommitProto;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileStat;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/**
 * Captures the queued work of index versions 7 to 9 as operations, in the order in which those
 * versions published it: removed files, renames, choices, and the saves of the present files.
 */
final class LegacyQueue {
  /** A rename that has moved the local rows of {@code node}, but not their links. */
  private record Move(FileId node, String targetPath, Change.Location location, long timeMillis) {}

  private final FolderIndex index;
  private final KeyValueStore store;
  private final QueueTable table;
  private final List<Move> moves = new ArrayList<>();
  private final Set<FileId> movedNodes = new HashSet<>();
  private final NavigableMap<String, LegacyLocalFile> settledDeletesByPath = new TreeMap<>();

  /** By path, the versions that its user has rejected. Empty if the file only needs a KEEP. */
  private final Map<String, DotSet> rejectedDotsByPath = new TreeMap<>();

  /** The targets of the unpublished locations whose node a colleague has deleted. */
  private final Set<String> deletedTargetPaths = new HashSet<>();

  private final Set<String> signedPaths = new HashSet<>();

  /** Version 7 queued every rename as a new file, and the later ones those that are no moves. */
  private final boolean isFirstRelease;

  private final Set<Long> spooledInodes = new HashSet<>();

  private final Map<Long, String> pathsByInode = new HashMap<>();
  private final Map<Long, Map<String, LocalFile>> sourcesByInode = new HashMap<>();
  private long nextSequence = 1;

  LegacyQueue(FolderIndex index, KeyValueStore store, boolean isFirstRelease) {
    this.index = index;
    this.store = store;
    this.table = index.getJournal().getQueueTable();
    table.listCommits().forEach(commit -> signedPaths.addAll(commit.paths()));
    this.isFirstRelease = isFirstRelease;
    Table.LEGACY_SPOOL
        .scanAll(store)
        .forEach(row -> spooledInodes.add(decodeRow(row).file().snapshot().stat().inode()));
    spooledInodes.remove(0L);
  }

  /** Notes an unpublished location. Writes nothing. */
  void addLocation(FileId node, String targetPath, Change.Location location, long timeMillis) {
    moves.add(new Move(node, targetPath, location, timeMillis));
    movedNodes.add(node);
  }

  /** Stores a KEEP of each renamed version, in case the rest of the log has a concurrent delete. */
  void storeKeeps(LegacyRows.OldEntry entry) {
    DotSet renamedDots = DotSet.EMPTY;
    for (LiveRecord record : entry.records()) {
      if (record.change() instanceof Change.Location location) {
        renamedDots = renamedDots.computeUnion(location.shownDots());
      }
    }
    LegacyLocalFile local = entry.local();
    Stream<LiveRecord> shown = Stream.ofNullable(local == null ? null : local.record());
    for (LiveRecord record : Stream.concat(shown, entry.records().stream()).toList()) {
      Version version = record.findVersion();
      if (version != null && renamedDots.containsDot(version.dot())) {
        table
            .getLegacyTables()
            .putKeep(new Change.Keep(version, List.of(), List.of(), DotSet.EMPTY));
      }
    }
  }

  /** Notes the queued work of a converted row. Writes nothing. */
  void addEntry(String path, LegacyLocalFile old) {
    if (old.copy() == null && spooledInodes.contains(old.snapshot().stat().inode())) {
      pathsByInode.put(old.snapshot().stat().inode(), path);
      addSource(path, Objects.requireNonNull(index.getEntry(path).local()));
    }
    if (old.deletedLevels() > 0) {
      settledDeletesByPath.put(path, old);
    } else if (old.replacesCopies()) {
      rejectedDotsByPath.put(path, old.base().computeDifference(old.chosenBase()));
    } else if (old.copy() == null
        && old.removedMillis() == 0
        && !old.isUnpublished()
        && needsKeep(path)) {
      rejectedDotsByPath.put(path, DotSet.EMPTY);
    }
  }

  void finishMigration(long wallMillis) {
    SequencedMap<Long, LegacySpoolRow> rowsBySequence = new LinkedHashMap<>();
    Table.LEGACY_SPOOL
        .scanAll(store)
        .forEach(row -> rowsBySequence.put(Table.readNumber(row.key()), decodeRow(row)));
    Table.LEGACY_SPOOL.clearRows(store);
    Table.DELAYED_SAVES.scanAll(store).forEach(row -> table.putDelayed(decodeRow(row).file(), 0));
    convertCommits(rowsBySequence);
    selectUrgentDeletes(rowsBySequence.values())
        .descendingMap()
        .forEach((path, old) -> {
          RowCapture action = beginAction(old.removedMillis());
          action.addDelete(path);
          commitAction(action, null);
        });
    captureRemovedFiles(rowsBySequence.values());
    for (Move move : moves) {
      StoredNode stored = index.findNode(move.node());
      if (stored == null || !stored.state().hasEnabledRecord()) {
        deletedTargetPaths.add(move.targetPath());
      }
    }
    moves.stream().sorted(Comparator.comparing(Move::targetPath)).forEach(this::captureMove);
    // A choice has no time. The latest possible one keeps its conflict in every earlier restore.
    Map<String, Long> saveMillisByPath = new HashMap<>();
    rowsBySequence
        .values()
        .forEach(row ->
            saveMillisByPath.merge(row.file().path(), row.file().getSaveMillis(), Math::min));
    rejectedDotsByPath.forEach((path, dots) ->
        captureChoice(
            path, dots, dots.isEmpty() ? 0 : saveMillisByPath.getOrDefault(path, wallMillis)));
    rowsBySequence.values().stream()
        .filter(row -> row.removed() == null)
        .forEach(this::captureSave);
    table.setSequenceLimit(nextSequence);
  }

  /**
   * Returns the settled deletes that other queued work depends on. The others stay removed rows,
   * because the first scan may find their files under new names, which the spool does not have.
   */
  private NavigableMap<String, LegacyLocalFile> selectUrgentDeletes(
      Collection<LegacySpoolRow> rows) {
    Set<String> reusedPaths = new HashSet<>();
    Stream.concat(rows.stream().map(row -> row.file().path()), moves.stream().map(Move::targetPath))
        .flatMap(path -> Stream.iterate(path, ancestor -> !ancestor.isEmpty(), PathKeys::getParent))
        .filter(settledDeletesByPath::containsKey)
        .forEach(reusedPaths::add);
    NavigableMap<String, LegacyLocalFile> deletes = new TreeMap<>();
    settledDeletesByPath.forEach((path, old) -> {
      if (old.copy() != null
          || old.deletedLevels() > 1
          || reusedPaths.contains(path)
          || PathKeys.findAncestor(path, deletes::containsKey) != null) {
        deletes.put(path, old);
      }
    });
    return deletes;
  }

  /** A move that is in the outbox, or that a delete has met, relied on a later republication. */
  private boolean needsKeep(String path) {
    return Objects.requireNonNull(index.getEntry(path).local()).listNodes().stream()
        .flatMap(id -> Stream.ofNullable(index.findNode(id)))
        .filter(node -> node.isHidden() || signedPaths.contains(path))
        .flatMap(node -> node.state().records().stream())
        .anyMatch(record ->
            record.change() instanceof Change.Location location
                && !location.shownDots().isEmpty()
                && record.chain().getPath().equals(path)
                && (signedPaths.contains(path)
                    || index
                        .getEntry(PathKeys.getAncestor(path, location.depth()))
                        .getLive()
                        .isEmpty()));
  }

  /** Moves the saves that a signed commit publishes from {@code rowsBySequence} into its row. */
  private void convertCommits(Map<Long, LegacySpoolRow> rowsBySequence) {
    for (KeyValueStore.Row row : Table.OUTBOX.scanAll(store)) {
      OutboxCommitProto old = RowCodec.parseRow(() -> OutboxCommitProto.parseFrom(row.value()));
      List<SpooledFile> saves =
          old.getSpoolSequencesList().stream()
              .flatMap(sequence -> Stream.ofNullable(rowsBySequence.remove(sequence)))
              .filter(spooled -> !spooled.isDelete())
              .map(LegacySpoolRow::file)
              .toList();
      table.putCommit(
          new OutboxCommit(
              Table.readNumber(row.key()),
              old.getCommit(),
              old.getPathsList(),
              List.of(),
              null,
              saves));
    }
  }

  private void captureRemovedFiles(Collection<LegacySpoolRow> rows) {
    Map<String, PathView> viewsByPath = new HashMap<>();
    for (LegacySpoolRow row : rows) {
      LegacyLocalFile removed = row.removed();
      if (removed == null) {
        continue;
      }
      String path = row.file().path();
      addSource(path, removed.toLocalFile(path, index, movedNodes::contains));
      PathView view =
          Objects.requireNonNullElseGet(
              viewsByPath.remove(path),
              () -> removed.toLocalFile(path, index, movedNodes::contains).view());
      if (!row.isDelete()) {
        viewsByPath.put(path, captureDetachedSave(row.file(), view));
        continue;
      }
      RowCapture action = beginAction(removed.removedMillis());
      action.getTree().overrideView(path, view);
      action.getCapture().removeFile(path);
      action.getCapture().removeDirectory(path);
      commitAction(action, null);
    }
  }

  /** An entry that has only followed its directory needs no new link. */
  private void captureMove(Move move) {
    String targetPath = move.targetPath();
    RowCapture action = beginAction(move.timeMillis());
    RowTree tree = action.getTree();
    StoredNode stored = index.findNode(move.node());
    String sourcePath =
        stored == null || stored.isHidden() ? move.location().sourcePath() : stored.path();
    PathView view = tree.getView(targetPath);
    boolean survivesDelete =
        deletedTargetPaths.contains(targetPath)
            && deletedTargetPaths.contains(
                PathKeys.getAncestor(targetPath, move.location().depth()));
    NodeView node = view.findNode(move.node());
    if (node == null && survivesDelete) {
      // Without a live record, only the row tells that the node is a directory.
      node = view.findNode(FileId.ofLegacyDirectory(move.node().homePath()));
    }
    if (node == null
        || sourcePath.equals(targetPath)
        || (!survivesDelete && isLinkedAt(tree, node, targetPath))) {
      return;
    }
    tree.overrideView(sourcePath, view);
    Capture capture = action.getCapture();
    if (node.isDirectory()) {
      DirectoryMove directoryMove = capture.beginDirectoryMove(sourcePath, targetPath);
      index
          .listDescendants(targetPath, "", Integer.MAX_VALUE)
          .forEach(entry -> capture.keepDescendant(directoryMove, targetPath, entry.path()));
      capture.finishDirectoryMove(directoryMove, targetPath);
      commitAction(action, null);
    } else {
      tree.overrideView(targetPath, PathView.EMPTY);
      capture.moveFile(sourcePath, targetPath);
      commitAction(action, null);
      applyView(targetPath, action.getView(targetPath));
    }
  }

  private static boolean isLinkedAt(RowTree tree, NodeView node, String path) {
    String parentPath = PathKeys.getParent(path);
    FileId parent = node.parent();
    return node.link().name().equals(PathKeys.getName(path))
        && (parent == null
            ? parentPath.isEmpty()
            : !parentPath.isEmpty() && tree.getView(parentPath).findNode(parent) != null);
  }

  private void captureChoice(String path, DotSet rejectedDots, long minMillis) {
    Entry entry = index.getEntry(path);
    long timeMillis =
        entry.getLive().stream()
            .mapToLong(Version::timeMillis)
            .reduce(
                TimeUnit.NANOSECONDS.toMillis(
                    Objects.requireNonNull(entry.local()).snapshot().stat().getLastChangeNanos()),
                Math::max);
    RowCapture action = beginAction(Math.max(timeMillis, minMillis));
    RowTree tree = action.getTree();
    tree.overrideView(
        path, tree.getView(path).mergeView(entry.view().selectVersions(rejectedDots)));
    action.getCapture().removeVersions(path, rejectedDots);
    commitAction(action, null);
    applyView(path, action.getView(path));
  }

  private void captureSave(LegacySpoolRow row) {
    SpooledFile file = row.file();
    DotSet displacedBase = row.displacedBase();
    if (displacedBase != null) {
      var _ =
          captureDetachedSave(
              file, index.getEntry(file.path()).view().selectVersions(displacedBase));
      return;
    }
    RowCapture action = beginAction(file.getSaveMillis());
    long inode = file.snapshot().stat().inode();
    String sourcePath = pathsByInode.get(inode);
    if (isFirstRelease && sourcePath != null && isRename(sourcePath, file)) {
      action.addFileMove(sourcePath, file.path(), file.diskName());
      commitAction(action, null);
    } else {
      action.addSave(
          new Save(
              file.path(),
              createItem(file),
              file.snapshot(),
              file.diskName(),
              findSource(file),
              false,
              null));
      commitAction(action, file);
    }
    if (spooledInodes.contains(inode)) {
      pathsByInode.put(inode, file.path());
    }
  }

  private void addSource(String path, LocalFile row) {
    long inode = row.snapshot().stat().inode();
    if (row.snapshot().isFile() && spooledInodes.contains(inode)) {
      sourcesByInode.computeIfAbsent(inode, _ -> new TreeMap<>()).put(path, row);
    }
  }

  /** Returns the row that the inode of {@code file} had before a rename, if there was one. */
  private @Nullable LocalFile findSource(SpooledFile file) {
    FileStat stat = file.snapshot().stat();
    return sourcesByInode.getOrDefault(stat.inode(), Map.of()).entrySet().stream()
        .filter(source -> !source.getKey().equals(file.path()))
        .map(Map.Entry::getValue)
        .filter(row -> !row.view().isEmpty())
        // A new file may have reused the inode number.
        .filter(row -> row.snapshot().isSameFile(stat) || row.snapshot().hasInodeOf(stat))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether the new {@code file} is the unchanged one that had {@code sourcePath}. */
  private boolean isRename(String sourcePath, SpooledFile file) {
    Entry source = index.getEntry(sourcePath);
    LocalFile row = source.local();
    return row != null
        && row.version() != null
        && source.copyPaths().isEmpty()
        && index.getEntry(file.path()).local() == null
        && row.snapshot().hasContentOf(file.snapshot())
        && row.snapshot().matchesStatExceptChangeTime(file.snapshot().stat())
        && row.snapshot().stat().changeNanos() != file.snapshot().stat().changeNanos()
        && !BackupNames.isBackupName(sourcePath, file.path());
  }

  /** Returns the view that follows {@code base}. */
  private PathView captureDetachedSave(SpooledFile file, PathView base) {
    RowCapture action = beginAction(file.getSaveMillis());
    action.getTree().overrideView(file.path(), base);
    action.getCapture().saveFile(file.path(), createItem(file), base.getVersionDots(), null);
    commitAction(action, file);
    return action.getView(file.path());
  }

  private static Item createItem(SpooledFile file) {
    return file.toItem(file.snapshot().stat().permissions());
  }

  /** Gives the files of {@code path} their parts of {@code view}. */
  private void applyView(String path, PathView view) {
    for (String rowPath :
        Stream.concat(Stream.of(path), index.getEntry(path).copyPaths().stream()).toList()) {
      LocalFile row = index.getEntry(rowPath).local();
      if (row != null
          && !row.isDirectory()
          && row.getOwnerPath(rowPath).equals(path)
          && view.getVersionDots().containsAll(row.base())) {
        index.setLocal(rowPath, row.withView(view.selectVersions(row.base()), row.version()));
      }
    }
  }

  /** The index does not know the device's name. Each version gets its author when it is sealed. */
  private RowCapture beginAction(long timeMillis) {
    RowTree tree = RowTree.ofAllRows(index);
    // The IDs of new nodes must differ between devices, and the index has no source of randomness.
    Hash seed =
        Hash.computeHash(
            (index.getMetadata().getRootMarkers() + "/" + nextSequence)
                .getBytes(StandardCharsets.UTF_8));
    return new RowCapture(
        tree,
        new Capture(
            tree, "", nextSequence, timeMillis, new SplittableRandom(seed.word0())::nextLong));
  }

  private void commitAction(RowCapture action, @Nullable SpooledFile content) {
    action.computeRows().forEach(index::setLocal);
    for (NodeOperation operation : action.getCapture().listOperations()) {
      boolean hasContent =
          operation.change() instanceof Change.Save save
              && !(save.item() instanceof Item.Directory);
      table.putOperation(
          new QueuedOperation(
              operation,
              operation.sequence(),
              Lane.BULK,
              List.of(),
              hasContent ? content : null,
              ServerSet.EMPTY,
              null));
      nextSequence = operation.sequence() + 1;
    }
  }

  private static LegacySpoolRow decodeRow(KeyValueStore.Row row) {
    return RowCodec.parseRow(() -> LegacySpoolRow.decodeRow(row.value()));
  }
}
