package no.flette.device.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import no.flette.core.Dot;
import no.flette.core.Hash;
import no.flette.device.index.Entry;
import no.flette.device.index.LocalFile;
import no.flette.device.index.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * The fact that the file at {@code path} shows the published version {@code dot}.
 *
 * @param dot null if the path is empty or its file is not published; {@code snapshot} then too
 */
record ShownVersion(String path, @Nullable Dot dot, @Nullable Snapshot snapshot) {
  /** The path hash, the replica ID, the counter and the tag. */
  static final int RECORD_BYTES = 28;

  static ShownVersion fromEntry(Entry entry) {
    LocalFile local = entry.local();
    if (local == null || !local.isPublished()) {
      return new ShownVersion(entry.path(), null, null);
    }
    var interval = local.base().getInterval(0);
    Dot dot =
        local.version() != null
            ? local.version().dot()
            : new Dot(interval.replicaId(), interval.first());
    return new ShownVersion(entry.path(), dot, local.snapshot());
  }

  static long hashPath(String path) {
    return Hash.computeHash(path.getBytes(UTF_8)).word0();
  }

  /** Returns the dot of the record at {@code offset}, if the record describes this file. */
  static @Nullable Dot readDot(ByteBuffer records, int offset, String path, Snapshot snapshot) {
    int counter = records.getInt(offset + 16);
    if (counter <= 0) {
      return null;
    }
    Dot dot = new Dot(records.getLong(offset + 8), counter);
    long tag = records.getLong(offset + 20);
    // Release 0.1.0 included the modification time, which a copy of the working copy can lose.
    long legacySeconds = TimeUnit.NANOSECONDS.toSeconds(snapshot.stat().modifiedNanos());
    return tag == computeTag(path, dot, snapshot, 0)
            || tag == computeTag(path, dot, snapshot, legacySeconds)
        ? dot
        : null;
  }

  /** Returns whether both have the same record, without hashing. */
  boolean hasSameRecord(ShownVersion other) {
    if (dot == null || snapshot == null || other.snapshot == null) {
      return dot == null && other.dot == null;
    }
    return dot.equals(other.dot) && snapshot.hasContentOf(other.snapshot);
  }

  void writeRecord(ByteBuffer output) {
    output.putLong(hashPath(path));
    if (dot == null || snapshot == null || dot.counter() > Integer.MAX_VALUE) {
      output.putLong(0).putInt(0).putLong(0);
    } else {
      output.putLong(dot.replicaId()).putInt((int) dot.counter());
      output.putLong(computeTag(path, dot, snapshot, 0));
    }
  }

  private static long computeTag(String path, Dot dot, Snapshot snapshot, long modifiedSeconds) {
    byte[] text = (snapshot.stat().type() + "\0" + path).getBytes(UTF_8);
    return Hash.computeHash(
            ByteBuffer.allocate(3 * Long.BYTES + Hash.BYTES + text.length)
                .putLong(dot.replicaId())
                .putLong(dot.counter())
                .putLong(modifiedSeconds)
                .put(snapshot.hash().toBytes())
                .put(text)
                .array())
        .word0();
  }
}
