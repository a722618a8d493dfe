package no.flette.device.recovery;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Permissions;
import no.flette.core.Version;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.RootIdentity;
import no.flette.device.index.rows.Snapshot;
import no.flette.grid.format.FormatException;
import org.jspecify.annotations.Nullable;

/**
 * The last {@link ShownVersion} of each path in a sequence of checksummed blocks. Immutable. The
 * records stay encoded, because a folder can have millions.
 */
public final class ShownVersionTable {
  public static final ShownVersionTable EMPTY = new ShownVersionTable(new byte[0], Long.MIN_VALUE);

  /** The record count and the checksum. */
  private static final int BLOCK_OVERHEAD_BYTES = 2 * Integer.BYTES;

  private final byte[] log;
  private final ByteBuffer bytes;

  /** Offsets of records, in open addressing by path hash. No record starts at offset 0. */
  private final int[] offsets;

  private final long modifiedMillis;
  private DotSet changedDots = DotSet.EMPTY;

  private ShownVersionTable(byte[] bytes, long modifiedMillis) {
    this.modifiedMillis = modifiedMillis;
    this.log = bytes;
    this.bytes = ByteBuffer.wrap(bytes);
    this.offsets = new int[bytes.length / ShownVersion.RECORD_BYTES * 3 / 2 + 1];
  }

  /**
   * Ignores a torn append, which a power loss could as well have undone. Fails on any other damage,
   * because an unreadable record may have withdrawn an earlier one.
   */
  public static ShownVersionTable parseLog(byte[] log, long modifiedMillis) throws IOException {
    int validLength = 0;
    while (isValidBlock(log, validLength)) {
      validLength = Math.toIntExact(getBlockEnd(log, validLength));
    }
    if (validLength < log.length && !isTornAppend(log, validLength)) {
      throw new FormatException("the block at offset " + validLength + " is damaged");
    }
    ShownVersionTable table =
        new ShownVersionTable(
            validLength == log.length ? log : Arrays.copyOf(log, validLength), modifiedMillis);
    int start = 0;
    while (start < validLength) {
      int end = Math.toIntExact(getBlockEnd(log, start)) - Integer.BYTES;
      for (int offset = start + Integer.BYTES; offset < end; offset += ShownVersion.RECORD_BYTES) {
        table.offsets[table.findSlot(table.bytes.getLong(offset))] = offset;
      }
      start = end + Integer.BYTES;
    }
    table.changedDots =
        DotSet.ofDots(
            Arrays.stream(table.offsets)
                .filter(offset -> offset != 0)
                .mapToObj(offset -> ShownVersion.readUncheckedDot(table.bytes, offset, false))
                .filter(Objects::nonNull)
                .toList());
    return table;
  }

  /** Returns the end that the block at {@code start} declares, which can exceed the log. */
  private static long getBlockEnd(byte[] log, int start) {
    long recordCount =
        log.length - start < Integer.BYTES
            ? 0
            : Integer.toUnsignedLong(ByteBuffer.wrap(log).getInt(start));
    return recordCount * ShownVersion.RECORD_BYTES + BLOCK_OVERHEAD_BYTES + start;
  }

  private static boolean isValidBlock(byte[] log, int start) {
    long end = getBlockEnd(log, start);
    if (end > log.length || end - start == BLOCK_OVERHEAD_BYTES) {
      return false;
    }
    int checksumOffset = (int) end - Integer.BYTES;
    return ByteBuffer.wrap(log).getInt(checksumOffset)
        == computeChecksum(log, start, checksumOffset);
  }

  /**
   * Returns whether the end of the file, or trailing zeros, cut the block at {@code start} short.
   */
  private static boolean isTornAppend(byte[] log, int start) {
    int writtenLength = log.length;
    while (writtenLength > start && log[writtenLength - 1] == 0) {
      writtenLength--;
    }
    // A damaged record count can also point past the end, but leaves the last block valid.
    return getBlockEnd(log, start) > writtenLength
        && IntStream.range(start, writtenLength)
            .noneMatch(
                offset -> getBlockEnd(log, offset) == log.length && isValidBlock(log, offset));
  }

  /** Returns no bytes if {@code records} is empty. */
  static byte[] encodeBlock(List<ShownVersion> records) {
    return encodeBlock(
        records.size(), block -> records.forEach(record -> record.writeRecord(block)));
  }

  /** Returns an incomplete log of the shown versions outside {@code omittedSlots}, or no bytes. */
  public byte[] encodeShownRecords(BitSet omittedSlots) {
    return encodeSlots(
        List.of(ShownVersion.WITHHELD_ROOT), slot -> isShown(slot) && !omittedSlots.get(slot));
  }

  /** Returns a log of the records that have a dot, or no bytes. */
  byte[] encodePresentRecords() {
    return encodeSlots(
        List.of(),
        slot ->
            isShown(slot)
                || (offsets[slot] != 0
                    && ShownVersion.readUncheckedDot(bytes, offsets[slot], false) != null));
  }

  private byte[] encodeSlots(List<ShownVersion> prefix, IntPredicate isIncluded) {
    int[] slots = IntStream.range(0, offsets.length).filter(isIncluded).toArray();
    return encodeBlock(
        slots.length == 0 ? 0 : slots.length + prefix.size(),
        block -> {
          prefix.forEach(record -> record.writeRecord(block));
          Arrays.stream(slots)
              .forEach(slot -> block.put(log, offsets[slot], ShownVersion.RECORD_BYTES));
        });
  }

  private static byte[] encodeBlock(int recordCount, Consumer<ByteBuffer> writeRecords) {
    if (recordCount == 0) {
      return new byte[0];
    }
    byte[] bytes = new byte[BLOCK_OVERHEAD_BYTES + recordCount * ShownVersion.RECORD_BYTES];
    ByteBuffer block = ByteBuffer.wrap(bytes).putInt(recordCount);
    writeRecords.accept(block);
    block.putInt(computeChecksum(bytes, 0, block.position()));
    return bytes;
  }

  /** Returns when the last record was written; the minimum if there is none. */
  public long getModifiedMillis() {
    return modifiedMillis;
  }

  /** Returns the valid blocks, which the caller must not change. */
  byte[] getBytes() {
    return log;
  }

  /** Returns the length of the valid blocks. */
  int getByteCount() {
    return bytes.capacity();
  }

  /** Returns whether a file without a record was unpublished when the index was lost. */
  public boolean isComplete() {
    return !isEmpty() && !isWithheld("", Snapshot.ofDirectory(Permissions.DEFAULT));
  }

  public boolean isEmpty() {
    return bytes.capacity() == 0;
  }

  /** Returns whether an unmatched file may be a version from before {@code startMillis}. */
  public boolean mustWithhold(String path, Snapshot snapshot, long startMillis) {
    return (!isComplete()
            && TimeUnit.NANOSECONDS.toMillis(snapshot.stat().modifiedNanos()) < startMillis)
        || isWithheld(path, snapshot);
  }

  /** Returns whether a save of this content at {@code path} was queued. */
  public boolean hasQueuedSave(String path, Snapshot snapshot) {
    return findOffset(ShownVersion.fromQueuedSave(path, snapshot.hash()).path()) != 0;
  }

  public boolean isWithheld(String path, Snapshot snapshot) {
    return findDot(path, snapshot, ShownVersion.Kind.WITHHELD) != null;
  }

  /** Returns whether the file of {@code entry} had an unpublished move to its path. */
  public boolean hasMoveRecord(Entry entry) {
    return !changedDots.isEmpty()
        && entry.local() != null
        && findDot(entry.path(), entry.local().snapshot(), ShownVersion.Kind.MOVED) != null;
  }

  /** Returns a superset of the versions that have an unpublished move or delete. */
  public DotSet getChangedDots() {
    return changedDots;
  }

  /** Returns the version that the file showed, if it has not changed since. */
  public @Nullable Dot findDot(String path, Snapshot snapshot) {
    Dot dot = findDot(path, snapshot, ShownVersion.Kind.SHOWN);
    return dot != null || changedDots.isEmpty()
        ? dot
        : findDot(path, snapshot, ShownVersion.Kind.REMOVED);
  }

  public @Nullable Dot findDot(String path, Snapshot snapshot, ShownVersion.Kind kind) {
    int offset = findOffset(path);
    return offset == 0 ? null : ShownVersion.readDot(bytes, offset, path, snapshot, kind);
  }

  /** Returns the flags with which {@code path} showed {@code version}, if they are recorded. */
  public ShownVersion.@Nullable Flags findFlags(String path, Version version) {
    int offset = findOffset(path);
    if (offset == 0) {
      return null;
    }
    ShownVersion.Kind kind =
        ShownVersion.readUncheckedDot(bytes, offset, true) != null
            ? ShownVersion.Kind.SHOWN
            : ShownVersion.Kind.MOVED;
    return new ShownVersion(path, kind, version.dot(), Snapshot.ofItem(version.item()))
        .readFlags(bytes, offset);
  }

  /**
   * Returns whether the log was written in the working copy with {@code identity}, and is no copy.
   */
  public boolean hasIdentity(RootIdentity identity) {
    return findOffset(ShownVersion.fromIdentity(identity).path()) != 0;
  }

  public boolean hasMarker(RootTraits.Marker marker) {
    return findOffset(marker.path) != 0;
  }

  /** Returns the dot in the record of {@code path}, whatever its kind and content. */
  public @Nullable Dot findUncheckedDot(String path) {
    int offset = findOffset(path);
    Dot shownDot = offset == 0 ? null : ShownVersion.readUncheckedDot(bytes, offset, true);
    return shownDot != null ? shownDot : findChangedDot(path);
  }

  /** Returns whether the record of {@code path} has {@code kind} and {@code version}. */
  public boolean hasRecord(String path, ShownVersion.Kind kind, Version version) {
    return version.dot().equals(findDot(path, Snapshot.ofItem(version.item()), kind));
  }

  /** Returns the number of paths whose files showed a version. */
  int countShownSlots() {
    return (int) IntStream.range(0, offsets.length).filter(this::isShown).count();
  }

  boolean isShown(int slot) {
    return offsets[slot] != 0 && ShownVersion.readUncheckedDot(bytes, offsets[slot], true) != null;
  }

  /** Returns an empty slot if {@code path} has no record. */
  public int findSlot(String path) {
    return findSlot(ShownVersion.hashPath(path));
  }

  /** Returns whether {@code path} last showed {@code dot}, without checking the content. */
  public boolean wasShowing(String path, Dot dot) {
    int offset = findOffset(path);
    return offset != 0 && dot.equals(ShownVersion.readUncheckedDot(bytes, offset, true));
  }

  /** Returns the version of an unpublished move or delete at {@code path}, whatever its content. */
  public @Nullable Dot findChangedDot(String path) {
    int offset = findOffset(path);
    return offset == 0 ? null : ShownVersion.readUncheckedDot(bytes, offset, false);
  }

  private int findOffset(String path) {
    return bytes.capacity() == 0 ? 0 : offsets[findSlot(path)];
  }

  private int findSlot(long pathHash) {
    int slot = Math.floorMod(pathHash, offsets.length);
    while (offsets[slot] != 0 && bytes.getLong(offsets[slot]) != pathHash) {
      slot = (slot + 1) % offsets.length;
    }
    return slot;
  }

  private static int computeChecksum(byte[] bytes, int start, int end) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, start, end - start);
    return (int) checksum.getValue();
  }
}
