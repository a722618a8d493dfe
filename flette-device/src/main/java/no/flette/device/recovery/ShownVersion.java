package no.flette.device.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import no.flette.core.BaseRecord;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.LiveRecord;
import no.flette.core.Permissions;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.RootIdentity;
import no.flette.device.index.rows.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * What the index knew of the file at {@code path}.
 *
 * @param dot null if the path is empty or its file is not published; {@code snapshot} then too
 * @param isUnread whether an application may have loaded an earlier version, and not this one
 * @param syncedPermissions the permissions that the file had from its published version
 */
public record ShownVersion(
    String path,
    Kind kind,
    @Nullable Dot dot,
    @Nullable Snapshot snapshot,
    boolean isUnread,
    Permissions syncedPermissions) {
  /** The path hash, the replica ID, the counter and the tag. */
  static final int RECORD_BYTES = 28;

  private static final int REPLICA_OFFSET = 8;
  private static final int COUNTER_OFFSET = 16;
  private static final int TAG_OFFSET = 20;

  // The flags, which are XORed into the tag. The low 4 bits are the file's permissions.
  private static final int HAS_FLAGS = 1 << 4;
  private static final int IS_UNREAD = 1 << 5;
  private static final int SYNCED_PERMISSIONS_SHIFT = 6;
  private static final int FLAG_BIT_COUNT = 9;

  /** No replica has the ID 0. */
  private static final Dot WITHHELD_DOT = new Dot(0, 1);

  /** Starts a log that lacks the files which were in the working copy before it. */
  static final ShownVersion WITHHELD_ROOT =
      new ShownVersion("", Kind.WITHHELD, WITHHELD_DOT, Snapshot.ofDirectory(Permissions.DEFAULT));

  /** Withdraws {@link #WITHHELD_ROOT}. */
  static final ShownVersion COMPLETE_ROOT = new ShownVersion("", Kind.SHOWN, null, null);

  public ShownVersion(String path, Kind kind, @Nullable Dot dot, @Nullable Snapshot snapshot) {
    this(path, kind, dot, snapshot, false, Permissions.DEFAULT);
  }

  /** The recorded {@code permissions} of a file, and the other flags of its record. */
  public record Flags(Permissions permissions, boolean isUnread, Permissions syncedPermissions) {}

  /** The relation of a file to the dot of its record. */
  public enum Kind {
    SHOWN(0),
    /** The user has moved the version to this path, and that is not published. */
    MOVED(-1),
    /** The user has removed the version from this path, and that is not published. */
    REMOVED(-2),
    /** The file shows no known version, and awaits its user's decision. */
    WITHHELD(-3);

    private final long tagInput;

    Kind(long tagInput) {
      this.tagInput = tagInput;
    }
  }

  /**
   * Returns the record of {@code entry}. For a queued save it has the version that this replaces.
   */
  static ShownVersion fromEntry(Entry entry, boolean isUnread) {
    LocalFile local = entry.local();
    String path = entry.path();
    if (local != null && local.isWithheld()) {
      return new ShownVersion(path, Kind.WITHHELD, WITHHELD_DOT, local.snapshot());
    }
    ShownVersion absent = new ShownVersion(path, Kind.SHOWN, null, null);
    if (local == null || !local.isPublished()) {
      return absent;
    }
    DotSet.Interval interval = local.base().getInterval(0);
    Dot dot =
        local.version() != null
            ? local.version().dot()
            : new Dot(interval.replicaId(), interval.first());
    Kind kind =
        hasQueuedMove(entry, local) ? Kind.MOVED : local.isRemoved() ? Kind.REMOVED : Kind.SHOWN;
    if (!dot.isProvisional()) {
      return new ShownVersion(
          path, kind, dot, local.snapshot(), isUnread, getSyncedPermissions(local));
    }
    return entry.nodes().stream()
        .filter(node -> local.view().findNode(node.id()) != null)
        .flatMap(node ->
            node.published().stream()
                .filter(record -> node.queued().replacedDots().containsDot(record.dot())))
        .map(LiveRecord::findVersion)
        .filter(Objects::nonNull)
        .findFirst()
        .map(base ->
            new ShownVersion(
                path,
                kind,
                base.dot(),
                Snapshot.ofItem(base.item()),
                isUnread,
                Permissions.DEFAULT))
        .orElse(absent);
  }

  /** A queued operation may be the source of a permission, and may never be published. */
  private static Permissions getSyncedPermissions(LocalFile local) {
    return local.version() == null || hasQueuedRecord(local)
        ? Permissions.DEFAULT
        : Permissions.of(
            local.version().item().permissions().bits()
                & local.snapshot().stat().permissions().bits());
  }

  static boolean hasQueuedRecord(LocalFile local) {
    return local.view().nodes().stream()
        .flatMap(node -> node.records().stream())
        .anyMatch(record -> record.dot().isProvisional());
  }

  /** A choice among the versions of a conflict also queues a KEEP, but at a published path. */
  private static boolean hasQueuedMove(Entry entry, LocalFile local) {
    return local.view().nodes().stream()
            .flatMap(node -> node.records().stream())
            .anyMatch(
                record -> record.kind() == BaseRecord.Kind.KEEP && record.dot().isProvisional())
        && entry.nodes().stream()
            .filter(node -> local.view().findNode(node.id()) != null)
            .flatMap(node -> node.published().stream())
            .noneMatch(record -> record.chain().getPath().equals(entry.path()));
  }

  /** Returns the record that ties a log to the working copy with {@code identity}. */
  static ShownVersion fromIdentity(RootIdentity identity) {
    long nanos = identity.birthNanos() != 0 ? identity.birthNanos() : identity.changeNanos();
    return new ShownVersion("/" + nanos, Kind.SHOWN, null, null);
  }

  /** Returns the record of an unpublished save of {@code hash} at {@code path}. */
  static ShownVersion fromQueuedSave(String path, Hash hash) {
    return new ShownVersion("/" + hash.word0() + "/" + path, Kind.SHOWN, null, null);
  }

  static long hashPath(String path) {
    return Hash.computeHash(path.getBytes(UTF_8)).word0();
  }

  /** Returns the dot of the record at {@code offset}, if it has {@code kind} and this content. */
  static @Nullable Dot readDot(
      ByteBuffer records, int offset, String path, Snapshot snapshot, Kind kind) {
    Dot dot = readUncheckedDot(records, offset, kind == Kind.SHOWN);
    long tag = records.getLong(offset + TAG_OFFSET);
    // Release 0.1.0 included the modification time, which a copy of the working copy can lose.
    long legacySeconds = TimeUnit.NANOSECONDS.toSeconds(snapshot.stat().modifiedNanos());
    return dot != null
            && ((tag ^ computeTag(path, dot, snapshot, kind.tagInput)) >>> FLAG_BIT_COUNT == 0
                || (kind == Kind.SHOWN && tag == computeTag(path, dot, snapshot, legacySeconds)))
        ? dot
        : null;
  }

  /** Returns the flags of the record at {@code offset}, if it is this record and has any. */
  @Nullable Flags readFlags(ByteBuffer records, int offset) {
    long bits =
        records.getLong(offset + TAG_OFFSET)
            ^ computeTag(
                path, Objects.requireNonNull(dot), Objects.requireNonNull(snapshot), kind.tagInput);
    return bits >>> FLAG_BIT_COUNT == 0 && (bits & HAS_FLAGS) != 0
        ? new Flags(
            Permissions.of((int) bits & (HAS_FLAGS - 1)),
            (bits & IS_UNREAD) != 0,
            Permissions.of((int) bits >> SYNCED_PERMISSIONS_SHIFT))
        : null;
  }

  /** The counter's sign separates {@link Kind#SHOWN} from the other kinds without the path. */
  static @Nullable Dot readUncheckedDot(ByteBuffer records, int offset, boolean isShown) {
    long counter = (isShown ? 1L : -1L) * records.getInt(offset + COUNTER_OFFSET);
    return counter > 0 ? new Dot(records.getLong(offset + REPLICA_OFFSET), counter) : null;
  }

  private int encodeFlags() {
    return HAS_FLAGS
        | (isUnread ? IS_UNREAD : 0)
        | (syncedPermissions.bits() << SYNCED_PERMISSIONS_SHIFT)
        | Objects.requireNonNull(snapshot).stat().permissions().bits();
  }

  void writeRecord(ByteBuffer output) {
    output.putLong(hashPath(path));
    if (dot == null || snapshot == null || dot.counter() > Integer.MAX_VALUE) {
      output.putLong(0).putInt(0).putLong(0);
    } else {
      output.putLong(dot.replicaId()).putInt((kind == Kind.SHOWN ? 1 : -1) * (int) dot.counter());
      output.putLong(computeTag(path, dot, snapshot, kind.tagInput) ^ encodeFlags());
    }
  }

  private static long computeTag(String path, Dot dot, Snapshot snapshot, long kindInput) {
    byte[] text = (snapshot.stat().type() + "\0" + path).getBytes(UTF_8);
    return Hash.computeHash(
            ByteBuffer.allocate(3 * Long.BYTES + Hash.BYTES + text.length)
                .putLong(dot.replicaId())
                .putLong(dot.counter())
                .putLong(kindInput)
                .put(snapshot.hash().toBytes())
                .put(text)
                .array())
        .word0();
  }
}
