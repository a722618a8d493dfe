package no.flette.device.index.migration;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import no.flette.core.Change;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.KeptSave;
import no.flette.core.LegacyRecords;
import no.flette.core.Lineage;
import no.flette.core.LiveRecord;
import no.flette.core.Permissions;
import no.flette.core.ServerSet;
import no.flette.device.index.merged.PendingSets;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.LocalFileRows;
import no.flette.device.index.rows.SpooledFile;
import no.flette.device.index.rows.VersionRows;
import no.flette.device.index.store.RowReader;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.DotSetProto;
import org.jspecify.annotations.Nullable;

/** Decodes the rows of index versions 7 to 9, into the records that the log's decoder gives. */
public final class LegacyRows {
  /** The dot of a location that the device had yet to publish. */
  static final Dot UNPUBLISHED_DOT = new Dot(0, 1L << 61);

  // The flags of an entry.
  private static final int HAS_PENDING = 1;
  private static final int HAS_DEPARTED = 1 << 1;
  private static final int HAS_PLACEMENT = 1 << 2;
  private static final int PENDING_IS_DEPARTED = 1 << 3;

  // The flags of a local file.
  private static final int SHOWS_LIVE_VERSION = 1 << 1;
  private static final int HAS_VERSION = 1 << 2;
  private static final int IS_UNPUBLISHED = 1 << 3;
  private static final int HAS_DISK_NAME = 1 << 4;
  private static final int IS_COPY = 1 << 5;
  private static final int IS_INCOMING = 1 << 6;
  private static final int IS_REMOVED = 1 << 7;
  private static final int IS_OUT_OF_SCOPE = 1 << 8;
  private static final int IS_UNSHARED = 1 << 9;
  private static final int HAS_CHOSEN_BASE = 1 << 10;
  private static final int IS_DELETE_SETTLED = 1 << 11;

  // The kinds of a version, and the flags above them. A lineage precedes another kind.
  private static final int DIRECTORY = 0;
  private static final int SYMLINK = 1;
  private static final int FILE = 2;
  private static final int EXECUTABLE_FILE = 3;
  private static final int LOCATION = 32;
  private static final int MODIFIED_TIME = 33;
  private static final int LINEAGE = 34;
  private static final int KEPT_LINEAGE = 35;
  private static final int CHOICE_LINEAGE = 36;
  private static final int IS_OWNER_ONLY = 1 << 2;
  private static final int IS_READ_ONLY = 1 << 3;

  /**
   * {@code records} are those of the files at {@code path}, and {@code pending} is for its home.
   */
  record OldEntry(
      String path,
      List<LiveRecord> records,
      DotSet pending,
      DotSet departed,
      @Nullable LegacyLocalFile local) {}

  /** {@code homePath} is null if it follows from the row. */
  private record OldVersion(
      Dot dot,
      String author,
      long timeMillis,
      long rank,
      ServerSet holders,
      Lineage lineage,
      @Nullable String homePath,
      Change change) {
    LiveRecord toRecord(String defaultHome) {
      String home = Objects.requireNonNullElse(homePath, defaultHome);
      return new LiveRecord(
          dot,
          author,
          timeMillis,
          holders,
          LegacyRecords.createChain(home, dot, lineage, change),
          change);
    }
  }

  private LegacyRows() {}

  static OldEntry decodeEntry(String path, byte[] bytes, PendingSets pendingSets)
      throws IOException {
    RowReader row = new RowReader(bytes, path);
    List<LiveRecord> records = new ArrayList<>(readRecords(row, path));
    int flags = row.readInt();
    DotSet pending =
        (flags & HAS_PENDING) == 0 ? DotSet.EMPTY : pendingSets.getDots(row.readHash());
    DotSet departed =
        (flags & HAS_DEPARTED) != 0
            ? pendingSets.getDots(row.readHash())
            : (flags & PENDING_IS_DEPARTED) != 0 ? pending : DotSet.EMPTY;
    List<LiveRecord> shown = new ArrayList<>(records);
    if ((flags & HAS_PLACEMENT) != 0) {
      for (List<LiveRecord> file : row.readList(_ -> readRecords(row, row.readPath()))) {
        records.addAll(file);
        if (!file.stream().map(LiveRecord::dot).allMatch(departed::containsDot)) {
          file.stream()
              .filter(record -> record.change() instanceof Change.Save)
              .forEach(save -> shown.add(applyModifiedTime(save, file)));
        }
      }
      // The paths of the files from this home, and the sources of moves.
      var _ = row.readList(RowReader::readPath);
      var _ = row.readList(RowReader::readPath);
    }
    var _ = row.readInt(); // The child count.
    return new OldEntry(path, records, pending, departed, readLocal(row, path, shown));
  }

  /** Reads the file at {@code path} from an intent, a spooled file or a loaded document. */
  static @Nullable LegacyLocalFile readLocal(RowReader row, String path) throws IOException {
    return readLocal(row, path, List.of());
  }

  static DotSet readDots(RowReader row) throws IOException {
    return WireTypes.fromProto(DotSetProto.parseFrom(row.readBytes()));
  }

  private static @Nullable LegacyLocalFile readLocal(
      RowReader row, String path, List<LiveRecord> shown) throws IOException {
    int flags = row.readInt();
    if (flags == 0) {
      return null;
    }
    boolean showsLiveVersion = (flags & SHOWS_LIVE_VERSION) != 0;
    if (showsLiveVersion) {
      FormatException.checkRange("live version count of the shown path", shown.size(), 1, 1);
    }
    DotSet base = showsLiveVersion ? DotSet.of(shown.getFirst().dot()) : readDots(row);
    OldVersion own = !showsLiveVersion && (flags & HAS_VERSION) != 0 ? readVersion(row) : null;
    LocalFile.Copy copy =
        (flags & IS_COPY) != 0
            ? new LocalFile.Copy(row.readText(), (flags & IS_INCOMING) != 0)
            : null;
    LiveRecord record =
        showsLiveVersion
            ? shown.getFirst()
            : own == null ? null : own.toRecord(copy == null ? path : copy.ownerPath());
    return new LegacyLocalFile(
        copy,
        base,
        record,
        LocalFileRows.readSnapshot(row, record == null ? null : record.findVersion()),
        (flags & HAS_DISK_NAME) != 0 ? row.readText() : null,
        (flags & IS_UNPUBLISHED) != 0,
        (flags & IS_REMOVED) != 0 ? row.readNumber() : 0,
        (flags & (IS_REMOVED | HAS_CHOSEN_BASE)) != 0 ? readDots(row) : DotSet.EMPTY,
        (flags & IS_OUT_OF_SCOPE) != 0
            ? LocalFile.Presence.OUT_OF_SCOPE
            : LocalFile.Presence.IN_SCOPE,
        (flags & IS_UNSHARED) != 0,
        (flags & IS_DELETE_SETTLED) != 0 ? row.readInt() : 0);
  }

  /** Returns the records in the order of their ranks. */
  private static List<LiveRecord> readRecords(RowReader row, String homePath) throws IOException {
    return row.readList(LegacyRows::readVersion).stream()
        .sorted(Comparator.comparingLong(OldVersion::rank).thenComparing(OldVersion::dot))
        .map(version -> version.toRecord(homePath))
        .toList();
  }

  private static LiveRecord applyModifiedTime(LiveRecord record, List<LiveRecord> file) {
    Change.Save save = (Change.Save) record.change();
    for (LiveRecord other : file) {
      if (other.change() instanceof Change.Attribute time
          && record.dot().equals(time.versionDot())
          && save.item() instanceof Item.File item) {
        save =
            save.withItem(new Item.File(item.content(), time.modifiedNanos(), item.permissions()));
      }
    }
    return new LiveRecord(
        record.dot(), record.author(), record.timeMillis(), record.holders(), record.chain(), save);
  }

  private static OldVersion readVersion(RowReader row) throws IOException {
    Dot dot = VersionRows.readDot(row);
    String author = row.readText();
    long timeMillis = row.readNumber();
    long rank = timeMillis + row.readSignedNumber();
    ServerSet holders = WireTypes.toServerSet(ByteString.copyFrom(row.readBytes()));
    int kind = row.readInt();
    Lineage lineage = Lineage.NONE;
    String homePath = null;
    if (kind == LINEAGE || kind == KEPT_LINEAGE || kind == CHOICE_LINEAGE) {
      Dot creationDot = row.readOptional(VersionRows::readDot);
      String writtenPath = readOptionalPath(row);
      Dot originalDot = row.readOptional(VersionRows::readDot);
      homePath = readOptionalPath(row);
      KeptSave keptSave =
          kind == LINEAGE
              ? null
              : new KeptSave(
                  row.readText(),
                  row.readSignedNumber(),
                  row.readOptional(VersionRows::readDot),
                  kind == CHOICE_LINEAGE);
      lineage = Lineage.of(creationDot, writtenPath, originalDot, keptSave);
      kind = row.readInt();
    }
    return new OldVersion(
        dot,
        author,
        timeMillis,
        rank,
        holders,
        lineage,
        homePath,
        readChange(row, kind, rank, lineage));
  }

  private static Change readChange(RowReader row, int kind, long rank, Lineage lineage)
      throws IOException {
    return switch (kind) {
      case LOCATION ->
          new Change.Location(row.readPath(), row.readInt(), row.readInt(), readDots(row), rank);
      case MODIFIED_TIME -> new Change.Attribute(VersionRows.readDot(row), row.readLong());
      default -> new Change.Save(readItem(row, kind), rank, 0, DotSet.EMPTY, List.of(), lineage);
    };
  }

  private static Item readItem(RowReader row, int flags) throws IOException {
    int kind = flags & ~(IS_OWNER_ONLY | IS_READ_ONLY);
    Permissions permissions =
        Permissions.of(
            kind == EXECUTABLE_FILE, (flags & IS_OWNER_ONLY) != 0, (flags & IS_READ_ONLY) != 0);
    return switch (kind) {
      case DIRECTORY -> new Item.Directory(permissions);
      case SYMLINK -> new Item.Symlink(row.readText());
      case FILE, EXECUTABLE_FILE -> {
        long modifiedNanos = row.readLong();
        yield new Item.File(VersionRows.readContent(row), modifiedNanos, permissions);
      }
      default -> throw new FormatException("item kind " + kind + " is unknown");
    };
  }

  private static @Nullable String readOptionalPath(RowReader row) throws FormatException {
    String path = row.readPath();
    return path.isEmpty() ? null : path;
  }

  /** Returns the path and the snapshot of a spooled file, with the kind of a save. */
  public static SpooledFile readSpooledPrefix(byte[] bytes) throws IOException {
    RowReader row = new RowReader(bytes);
    return new SpooledFile(
        row.readText(),
        row.readText(),
        LocalFileRows.readSnapshot(row, null),
        null,
        SpooledFile.Kind.SAVE);
  }
}
