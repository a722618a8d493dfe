package no.flette.server.store;

import java.util.List;
import java.util.Objects;
import no.flette.core.PackRange;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.PageCodec;
import no.flette.grid.format.WireTypes;
import no.flette.grid.placement.HolderSet;
import no.flette.grid.proto.SegmentKey;
import no.flette.platform.store.KeyValueStore.Row;
import no.flette.server.proto.BasePinsRow;
import no.flette.server.proto.GroupRow;
import org.jspecify.annotations.Nullable;

/**
 * The reference groups of base checkpoints that this server pins. They exist only in the index and
 * are derived from the reference pages. The caller commits the index.
 */
public final class GroupIndex {
  private static final int BATCH_GROUP_COUNT = 32;
  private static final int BATCH_RANGE_COUNT = 256;

  private final Index index;
  private final HolderSetIndex holderSets;
  private final ReferenceIndex references;

  GroupIndex(Index index, ReferenceIndex references, HolderSetIndex holderSets) {
    this.index = index;
    this.holderSets = holderSets;
    this.references = references;
  }

  /** Returns null until every group of {@code base} that this server must keep is pinned. */
  public @Nullable BasePinsRow findProgress(StoredCheckpoint base) {
    return index.getMessage(base.encodeKey(Table.BASE_PINS), BasePinsRow.parser());
  }

  /** Returns whether the groups of {@code base} were selected with {@code availability}. */
  public boolean isPinnedFor(StoredCheckpoint base, Availability availability) {
    BasePinsRow progress = findProgress(base);
    return progress != null
        && availability.equalsEncoded(
            progress.getAvailableServers(), progress.getFullServers(), progress.getSiteIds());
  }

  /** Returns whether the groups of {@code base} were selected with all of {@code assignments}. */
  public boolean isPinnedFor(StoredCheckpoint base, AssignmentLog assignments) {
    BasePinsRow progress = findProgress(base);
    return progress != null && progress.getAssignmentCount() == assignments.getHead().getSequence();
  }

  public void saveProgress(StoredCheckpoint base, BasePinsRow progress) {
    index.putMessage(base.encodeKey(Table.BASE_PINS), progress);
  }

  /**
   * Idempotent. {@code number} identifies the group within {@code base}, equally on all servers.
   */
  public PinKey pinGroup(StoredCheckpoint base, long number, PageCodec.ReferenceGroup group) {
    PinKey key =
        new PinKey(base.getFolderId(), SegmentKey.Kind.GROUP, base.getId().word0(), number);
    if (!index.containsKey(key.encodeKey(Table.GROUP))) {
      index.putMessage(
          key.encodeKey(Table.GROUP),
          GroupRow.newBuilder()
              .setCheckpointId(WireTypes.toProto(base.getId()))
              .setHolders(WireTypes.toProto(group.holders()))
              .addAllRanges(WireTypes.toRangeProtos(group.ranges()))
              .build());
      references.addRanges(ReferenceIndex.Owner.of(key), group.ranges());
      holderSets.addGroup(new HolderSet(key.folderId(), group.holders()), key);
    }
    return key;
  }

  /** Releases a batch of the groups of {@code checkpoint}, and returns false if it had none. */
  public boolean releaseGroups(StoredCheckpoint checkpoint) {
    byte[] prefix =
        Table.GROUP.encodeKey(
            checkpoint.getFolderId().value(),
            SegmentKey.Kind.GROUP_VALUE,
            checkpoint.getId().word0());
    int rangeCount = 0;
    for (Row row : index.scanPrefix(prefix, prefix, BATCH_GROUP_COUNT)) {
      if (rangeCount < BATCH_RANGE_COUNT) {
        rangeCount += index.parseRow(row, GroupRow.parser()).getRangesCount();
        releaseGroup(PinKey.decodeKey(row.key(), 0));
      }
    }
    return rangeCount > 0;
  }

  void releaseGroup(PinKey key) {
    holderSets.removeGroup(Objects.requireNonNull(findPin(key)).getSet(), key);
    references.releaseRanges(ReferenceIndex.Owner.of(key), getRanges(key));
    index.deleteKey(key.encodeKey(Table.GROUP));
  }

  @Nullable Pin findPin(PinKey key) {
    GroupRow row = index.getMessage(key.encodeKey(Table.GROUP), GroupRow.parser());
    try {
      return row == null
          ? null
          : new Pin(
              key,
              WireTypes.toHash(row.getCheckpointId()),
              WireTypes.toServerSet(row.getHolders()));
    } catch (FormatException _) {
      throw index.invalidateIndex(key.encodeKey(Table.GROUP));
    }
  }

  List<PackRange> getRanges(PinKey key) {
    byte[] rowKey = key.encodeKey(Table.GROUP);
    try {
      return WireTypes.fromRangeProtos(
          index.requireMessage(rowKey, GroupRow.parser()).getRangesList());
    } catch (FormatException _) {
      throw index.invalidateIndex(rowKey);
    }
  }
}
