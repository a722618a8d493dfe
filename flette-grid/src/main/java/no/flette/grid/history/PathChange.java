package no.flette.grid.history;

import java.util.List;
import java.util.Objects;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.CheckpointEntry;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.LegacyRecords;
import no.flette.core.LiveRecord;
import no.flette.core.LogRecord;
import no.flette.core.Version;
import org.jspecify.annotations.Nullable;

/**
 * A record in the history of a node.
 *
 * @param record may be a REMOVE or COLLECT
 * @param sourcePath the node's previous path, if the record moves it
 */
public record PathChange(LiveRecord record, @Nullable String sourcePath) {
  public static PathChange ofRecord(CommittedSegment committed, int index) {
    LogRecord record = committed.segment().records().get(index);
    return new PathChange(
        new LiveRecord(
            committed.segment().getDot(index),
            committed.author(),
            record.timeMillis(),
            committed.holders(),
            record.chain(),
            record.change()),
        record.sourcePath());
  }

  /** A checkpoint has no source path of a KEEP, so the path of the version's SAVE replaces it. */
  public static List<PathChange> listBaseChanges(CheckpointEntry entry) {
    return entry.state().live().stream()
        .map(record -> new PathChange(record, findSourcePath(record, entry)))
        .toList();
  }

  /**
   * Returns whether this KEEP of the checkpoint's {@code entry} may be a move, although it has no
   * source path. Only a choice has no guard and the link of its version's SAVE.
   */
  boolean isMoveWithoutSource(CheckpointEntry entry) {
    if (sourcePath != null || !(record.change() instanceof Change.Keep keep)) {
      return false;
    }
    long savedMoveCount =
        entry.state().live().stream()
            .filter(save -> save.dot().equals(keep.version().dot()))
            .mapToLong(save -> save.chain().link().moveCount())
            .findAny()
            .orElse(0);
    return !keep.guard().isEmpty() || record.chain().link().moveCount() > savedMoveCount;
  }

  /**
   * Returns this change of the checkpoint's {@code entry} without a source path that its version
   * may never have had. Without its SAVE, only a first version is known to be from the home path.
   */
  PathChange omitUnknownSource(CheckpointEntry entry) {
    return record.change() instanceof Change.Keep keep
            && keep.version().editCount() > 0
            && entry.state().live().stream()
                .noneMatch(save -> save.dot().equals(keep.version().dot()))
        ? new PathChange(record, null)
        : this;
  }

  public Dot getDot() {
    return record.dot();
  }

  public FileId getNode() {
    return record.getNode();
  }

  public String getHomePath() {
    return getNode().homePath();
  }

  /** Returns the path that the node had on the writer. */
  public String getPath() {
    return record.chain().getPath();
  }

  /** Returns the writer's time, raised above the ranks of the versions that the record follows. */
  public long getRank() {
    return switch (record.change()) {
      case Change.Save save -> save.rank();
      case Change.Remove remove -> remove.rank();
      case Change.Location location -> location.rank();
      case Change.Keep keep -> Math.max(record.timeMillis(), keep.version().rank() + 1);
      case Change.Attribute _, Change.Collect _, Change.Claim _ -> record.timeMillis();
    };
  }

  public boolean isDelete() {
    return record.change() instanceof Change.Remove;
  }

  /** Returns the item of a SAVE or KEEP. */
  public @Nullable Item findItem() {
    Version version = record.findVersion();
    return version == null ? null : version.item();
  }

  /** Returns the SAVE of {@code kept}, which this KEEP carries. */
  PathChange toSave(Version kept) {
    Change save = new Change.Save(kept.item(), kept.rank());
    return new PathChange(
            new LiveRecord(
                kept.dot(),
                kept.author(),
                kept.timeMillis(),
                record.holders(),
                record.chain(),
                save),
            null)
        .withPath(Objects.requireNonNullElseGet(sourcePath, this::getPath));
  }

  /** Returns this change at {@code path}, whose ancestors are known only by their names. */
  PathChange withPath(String path) {
    Chain chain = LegacyRecords.createChain(getNode(), path);
    return new PathChange(
        record.withChain(chain.withLink(chain.link().withModes(record.chain().link().modes()))),
        sourcePath);
  }

  private static @Nullable String findSourcePath(LiveRecord record, CheckpointEntry entry) {
    if (!(record.change() instanceof Change.Keep keep)) {
      return record.change() instanceof Change.Location location ? location.sourcePath() : null;
    }
    String savedPath =
        entry.state().live().stream()
            .filter(save -> save.dot().equals(keep.version().dot()))
            .map(save -> save.chain().getPath())
            .findAny()
            .orElse(record.getNode().hasGeneratedHome() ? record.chain().getPath() : entry.path());
    return savedPath.equals(record.chain().getPath()) ? null : savedPath;
  }
}
