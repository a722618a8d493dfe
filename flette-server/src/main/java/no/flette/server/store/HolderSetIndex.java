package no.flette.server.store;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import no.flette.core.Hash;
import no.flette.grid.FolderId;
import no.flette.grid.format.WireTypes;
import no.flette.grid.placement.HolderSet;
import no.flette.grid.proto.SegmentKey;
import no.flette.platform.store.KeyValueStore.Row;
import no.flette.server.proto.HolderSetRow;

/**
 * The pinned segments and groups by holder set. A set's segments are in arrival order, which is
 * nearly their order in the volumes. The caller commits the index.
 */
public final class HolderSetIndex {
  /** A pin, and the key of its row. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Member(byte[] rowKey, PinKey key) {
    /** Returns the position of a segment in this server's log. */
    public long getSequence() {
      return Table.readWord(rowKey, 3);
    }
  }

  private final Index index;

  /** By the prefix of their rows in {@link Table#SET_MEMBER}. */
  private final NavigableMap<byte[], HolderSet> sets = new TreeMap<>(Arrays::compareUnsigned);

  HolderSetIndex(Index index) {
    this.index = index;
  }

  static long computeId(HolderSet set) {
    return Hash.computeHash(WireTypes.toProto(set.listed()).toByteArray()).word0();
  }

  static byte[] encodeKey(Table table, HolderSet set) {
    return table.encodeKey(set.folderId().value(), computeId(set));
  }

  /** Returns a key after all rows of {@code set}, and before those of the next set. */
  public static byte[] encodeEndKey(HolderSet set) {
    return Table.SET_MEMBER.encodeKey(set.folderId().value(), computeId(set), -1);
  }

  void loadSets() {
    sets.clear();
    byte[] prefix = Table.HOLDER_SET.encodeKey();
    for (Row row : index.scanPrefix(prefix, prefix, Integer.MAX_VALUE)) {
      HolderSet set =
          new HolderSet(
              new FolderId(Table.readWord(row.key(), 0)),
              index.parseServers(
                  row.key(), index.parseRow(row, HolderSetRow.parser()).getListed()));
      sets.put(encodeKey(Table.SET_MEMBER, set), set);
    }
  }

  /** Returns the sets of which this server pins something, in the order of their rows. */
  public List<HolderSet> listSets() {
    return List.copyOf(sets.values());
  }

  /** Returns those of {@link #listSets} that may have a row from {@code fromKey}. */
  public Stream<HolderSet> streamSets(byte[] fromKey) {
    return sets
        .tailMap(Objects.requireNonNullElse(sets.floorKey(fromKey), fromKey))
        .values()
        .stream();
  }

  public long countPins(HolderSet set) {
    HolderSetRow row = index.getMessage(encodeKey(Table.HOLDER_SET, set), HolderSetRow.parser());
    return row == null ? 0 : row.getPinCount();
  }

  /** Returns the segments and then the groups of {@code set}, from {@code fromKey}. */
  public List<Member> listMembers(HolderSet set, byte[] fromKey, int limit) {
    byte[] prefix = encodeKey(Table.SET_MEMBER, set);
    return scanMembers(
        prefix, Arrays.compareUnsigned(prefix, fromKey) < 0 ? fromKey : prefix, limit);
  }

  public List<Member> listSegments(HolderSet set, long afterSequence, int limit) {
    return scanMembers(
        Table.SET_MEMBER.encodeKey(
            set.folderId().value(), computeId(set), SegmentKey.Kind.SEGMENT_VALUE),
        Index.getSuccessor(encodeSegmentKey(set, afterSequence)),
        limit);
  }

  /**
   * Returns all parts of the groups of {@code set} in the checkpoint whose ID starts with {@code
   * checkpointId}.
   */
  public List<Member> listGroups(HolderSet set, long checkpointId) {
    byte[] prefix =
        Table.SET_MEMBER.encodeKey(
            set.folderId().value(), computeId(set), SegmentKey.Kind.GROUP_VALUE, checkpointId);
    return scanMembers(prefix, prefix, Integer.MAX_VALUE);
  }

  /** Idempotent, like the other changes. */
  void addSegment(HolderSet set, long sequence, CommitKey key) {
    addRow(set, encodeSegmentKey(set, sequence), PinKey.of(key));
  }

  void removeSegment(HolderSet set, long sequence) {
    removeRow(set, encodeSegmentKey(set, sequence));
  }

  void addGroup(HolderSet set, PinKey key) {
    addRow(set, encodeGroupKey(set, key), key);
  }

  void removeGroup(HolderSet set, PinKey key) {
    removeRow(set, encodeGroupKey(set, key));
  }

  private List<Member> scanMembers(byte[] prefix, byte[] fromKey, int limit) {
    return index.scanPrefix(prefix, fromKey, limit).stream().map(this::parseMember).toList();
  }

  private Member parseMember(Row row) {
    ByteBuffer value = ByteBuffer.wrap(index.parseBytes(row));
    return new Member(
        row.key(),
        new PinKey(
            new FolderId(Table.readWord(row.key(), 0)),
            SegmentKey.Kind.forNumber((int) Table.readWord(row.key(), 2)),
            value.getLong(),
            value.getLong()));
  }

  private void addRow(HolderSet set, byte[] rowKey, PinKey key) {
    if (!index.containsKey(rowKey)) {
      index.putBytes(
          rowKey,
          ByteBuffer.allocate(2 * Long.BYTES).putLong(key.id()).putLong(key.number()).array());
      setPinCount(set, countPins(set) + 1);
    }
  }

  private void removeRow(HolderSet set, byte[] rowKey) {
    if (index.containsKey(rowKey)) {
      index.deleteKey(rowKey);
      setPinCount(set, countPins(set) - 1);
    }
  }

  private void setPinCount(HolderSet set, long pinCount) {
    byte[] key = encodeKey(Table.HOLDER_SET, set);
    if (pinCount > 0) {
      index.putMessage(
          key,
          HolderSetRow.newBuilder()
              .setListed(WireTypes.toProto(set.listed()))
              .setPinCount(pinCount)
              .build());
      sets.put(encodeKey(Table.SET_MEMBER, set), set);
    } else {
      index.deleteKey(key);
      sets.remove(encodeKey(Table.SET_MEMBER, set));
    }
  }

  private static byte[] encodeSegmentKey(HolderSet set, long sequence) {
    return Table.SET_MEMBER.encodeKey(
        set.folderId().value(), computeId(set), SegmentKey.Kind.SEGMENT_VALUE, sequence);
  }

  private static byte[] encodeGroupKey(HolderSet set, PinKey key) {
    return Table.SET_MEMBER.encodeKey(
        set.folderId().value(),
        computeId(set),
        SegmentKey.Kind.GROUP_VALUE,
        key.id(),
        key.number());
  }
}
