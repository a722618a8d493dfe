package no.flette.device.index.migration;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import no.flette.core.BaseRecord;
import no.flette.core.Chain;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.LegacyRecords;
import no.flette.core.LiveRecord;
import no.flette.core.ModeCounts;
import no.flette.core.NodeView;
import no.flette.core.PathView;
import no.flette.core.Version;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.index.rows.StoredNode;
import org.jspecify.annotations.Nullable;

/**
 * A local file of index versions 7 to 9.
 *
 * @param base the dots that an edit or delete of it replaced
 * @param record the SAVE whose content it has, with the file's modification time
 * @param chosenBase for a removed copy, the base of its owner's main file at that time. For a file
 *     that {@link #replacesCopies}, its base before that.
 * @param isUnshared whether all its versions have come from the spool
 * @param deletedLevels 0 until a queued delete has settled. Then 1, plus the number of ancestors
 *     that were deleted with it and have been created again.
 */
public record LegacyLocalFile(
    LocalFile.@Nullable Copy copy,
    DotSet base,
    @Nullable LiveRecord record,
    Snapshot snapshot,
    @Nullable String diskName,
    boolean isUnpublished,
    long removedMillis,
    DotSet chosenBase,
    LocalFile.Presence presence,
    boolean isUnshared,
    int deletedLevels) {
  /** Returns whether only changes of conflict copies have made this file unpublished. */
  public boolean replacesCopies() {
    return copy == null && isUnpublished && removedMillis == 0 && !chosenBase.isEmpty();
  }

  /**
   * Returns the row of this file, given the migrated records in {@code index}.
   *
   * @param hasUnpublishedMove whether the user has moved a node from its merged path to {@code
   *     path}
   */
  public LocalFile toLocalFile(
      String path, FolderIndex index, Predicate<FileId> hasUnpublishedMove) {
    String ownerPath = copy == null ? path : copy.ownerPath();
    Version version = findVersion(index);
    DotSet ownBase = replacesCopies() ? chosenBase : base;
    boolean isPending = isUnpublished && !replacesCopies();
    Map<FileId, DotSet> dotsByNode = new TreeMap<>();
    for (Dot dot : ownBase.listDots()) {
      dotsByNode.merge(
          findNode(index.getEntry(ownerPath), dot, version), DotSet.of(dot), DotSet::computeUnion);
    }
    PathView view = PathView.EMPTY;
    if (snapshot.isDirectory() && !(isPending && ownBase.isEmpty())) {
      view =
          new PathView(
              index.getEntry(path).view().listDirectories().stream()
                  .filter(NodeView::isDerived)
                  .toList());
    }
    for (Map.Entry<FileId, DotSet> node : dotsByNode.entrySet()) {
      FileId id = node.getKey();
      StoredNode stored = hasUnpublishedMove.test(id) ? index.findNode(id) : null;
      NodeView shown =
          index.getEntry(stored == null ? ownerPath : stored.path()).view().findNode(id);
      view =
          view.withNode(
              applyBase(
                  shown == null ? createNode(id, ownerPath) : shown, node.getValue(), version));
    }
    return new LocalFile(
        copy,
        view,
        version,
        snapshot,
        diskName,
        isPending,
        presence,
        new LocalFile.Removal(removedMillis, List.of()));
  }

  private @Nullable Version findVersion(FolderIndex index) {
    if (record == null) {
      return null;
    }
    List<LiveRecord> live = new ArrayList<>(index.getHomeState(record.getNode().homePath()).live());
    live.removeIf(other -> other.dot().equals(record.dot()));
    live.add(record);
    return LegacyRecords.translateLive(live).getLast().findVersion();
  }

  private static FileId findNode(Entry entry, Dot dot, @Nullable Version version) {
    return entry.nodes().stream()
        .filter(node -> node.state().getDots().containsDot(dot))
        .map(StoredNode::id)
        .findFirst()
        .orElse(version == null ? new FileId(entry.path(), dot) : version.node());
  }

  /** Returns the view of a node that is deleted, or whose move the file has yet to apply. */
  private NodeView createNode(FileId id, String path) {
    Chain chain = LegacyRecords.createChain(id, path);
    ModeCounts modes = record == null ? ModeCounts.ZERO : record.chain().link().modes();
    return new NodeView(
        chain.link().withModes(modes),
        chain.getParentNode(),
        snapshot.isDirectory(),
        false,
        List.of(),
        List.of());
  }

  /** Returns {@code shown} with the versions {@code dots} in place of its own. */
  private static NodeView applyBase(NodeView shown, DotSet dots, @Nullable Version version) {
    DotSet unseenDots = Version.collectDots(shown.versions()).computeDifference(dots);
    return shown.withContents(
        Stream.concat(Stream.ofNullable(version), shown.versions().stream())
            .filter(candidate -> dots.containsDot(candidate.dot()))
            .toList(),
        Stream.concat(
                shown.records().stream().filter(applied -> !applied.belongsTo(unseenDots)),
                dots.listDots().stream().map(BaseRecord::ofSave))
            .toList());
  }
}
