package no.flette.device.index.migration;

import java.io.IOException;
import no.flette.core.DotSet;
import no.flette.device.index.rows.LocalFileRows;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.index.rows.SpooledFile;
import no.flette.device.index.store.RowReader;
import org.jspecify.annotations.Nullable;

/**
 * A queued save or delete of index versions 7 to 9.
 *
 * @param displacedBase the base of an edit that an install had displaced
 * @param removed set if the file was deleted afterwards. It is the base of its oldest row.
 * @param isDelete whether this is that delete, which has no copy on disk
 */
public record LegacySpoolRow(
    SpooledFile file,
    @Nullable DotSet displacedBase,
    @Nullable LegacyLocalFile removed,
    boolean isDelete) {
  private static final int IS_IMPORT = 1;
  private static final int HAS_REMOVAL = 1 << 1;
  private static final int IS_DELETE = 1 << 2;

  public static LegacySpoolRow decodeRow(byte[] bytes) throws IOException {
    RowReader row = new RowReader(bytes);
    String path = row.readText();
    String spoolPath = row.readText();
    Snapshot snapshot = LocalFileRows.readSnapshot(row, null);
    String diskName = row.readText();
    DotSet displacedBase = row.readOptional(LegacyRows::readDots);
    int flags = row.hasRemaining() ? row.readInt() : 0;
    SpooledFile.Kind kind =
        displacedBase != null
            ? SpooledFile.Kind.DISPLACED
            : (flags & IS_IMPORT) != 0 ? SpooledFile.Kind.IMPORT : SpooledFile.Kind.SAVE;
    return new LegacySpoolRow(
        new SpooledFile(path, spoolPath, snapshot, diskName.isEmpty() ? null : diskName, kind),
        displacedBase,
        (flags & HAS_REMOVAL) != 0 ? LegacyRows.readLocal(row, path) : null,
        (flags & IS_DELETE) != 0);
  }
}
