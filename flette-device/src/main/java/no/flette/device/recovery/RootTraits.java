package no.flette.device.recovery;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import no.flette.device.disk.RootMarker;
import no.flette.grid.FolderId;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;

/**
 * What the files in {@code .flette} tell a rebuild besides their records.
 *
 * @param hasLegacyLogs whether an earlier release has written them, whose queued deletes and moves
 *     are records of {@link ShownVersion} instead of operations
 * @param hasKeptModes whether the root, if it is a copy, was made without restricting every file
 * @param hasKeptTimes whether the root is a copy that has the original modification times
 */
public record RootTraits(boolean hasLegacyLogs, boolean hasKeptModes, boolean hasKeptTimes) {
  private static final Duration TIMESTAMP_TICK = Duration.ofSeconds(2);

  /** A trait that is stored as a record of the {@link ShownVersionTable}. */
  public enum Marker {
    /** The removed records are deletes that the queue lacks. */
    UNQUEUED_DELETES("/deletes"),
    /** The moved records are renames that the queue lacks. */
    UNQUEUED_MOVES("/moves"),
    /** An owner-only entry is not the work of a copy tool. */
    KEPT_MODES("/modes"),
    /** A file that was modified after the copy began is not the work of a copy tool. */
    KEPT_TIMES("/times");

    final String path;

    Marker(String path) {
      this.path = path;
    }
  }

  /** Blocking. */
  public static RootTraits readTraits(FileSystem root, FolderId folderId) throws IOException {
    FileStat identity = root.statPath(RootMarker.getIdentityPath(folderId));
    return new RootTraits(
        LegacyLogs.hasLogs(root),
        identity != null && !identity.permissions().isOwnerOnly(),
        identity != null
            && identity.changeNanos() - identity.modifiedNanos() > TIMESTAMP_TICK.toNanos());
  }

  /**
   * Returns {@code shownRecords} with the markers that apply.
   *
   * @param isIndexLost whether no index of this root remains
   * @param isWholeCopy whether the index is of the same moment as the root. Its migration has
   *     queued the moves.
   */
  public byte[] appendMarkers(byte[] shownRecords, boolean isIndexLost, boolean isWholeCopy) {
    if (shownRecords.length == 0 || !(isIndexLost || isWholeCopy)) {
      return shownRecords;
    }
    List<ShownVersion> markers =
        Stream.of(Marker.values())
            .filter(marker ->
                switch (marker) {
                  case UNQUEUED_DELETES -> hasLegacyLogs;
                  case UNQUEUED_MOVES -> hasLegacyLogs && isIndexLost;
                  case KEPT_MODES -> hasKeptModes;
                  case KEPT_TIMES -> hasKeptTimes;
                })
            .map(marker -> new ShownVersion(marker.path, ShownVersion.Kind.SHOWN, null, null))
            .toList();
    byte[] block = ShownVersionTable.encodeBlock(markers);
    return ByteBuffer.allocate(shownRecords.length + block.length)
        .put(shownRecords)
        .put(block)
        .array();
  }
}
