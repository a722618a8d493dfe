package no.flette.server.store;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import no.flette.platform.Lane;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.platform.fs.FileSystem;

/**
 * Volume names. An ID is a 31-bit sequence number, the lane, and 32 random bits. The random bits
 * salt the record checksums, so stored data cannot be mistaken for a record.
 */
final class Volumes {
  static final String DIRECTORY = "volumes";

  private static final Pattern NAME = Pattern.compile("[0-7][0-9a-f]{15}\\.volume");

  private static final long MIN_TARGET_BYTES = 64 << 10;
  private static final long MAX_TARGET_BYTES = 64 << 20;

  private Volumes() {}

  /** Returns the size at which a volume ends. Its copy must fit the reserve of a full disk. */
  static long getTargetBytes(long reservedBytes) {
    return Math.clamp(reservedBytes / 4, MIN_TARGET_BYTES, MAX_TARGET_BYTES);
  }

  static Lane getLane(long volumeId) {
    return (volumeId >>> 32 & 1) == 1 ? Lane.BULK : Lane.INTERACTIVE;
  }

  static long createNextId(long previousId, Lane lane, int salt) {
    return ((previousId >>> 33) + 1) << 33 | getLaneBit(lane) << 32 | Integer.toUnsignedLong(salt);
  }

  static long getLaneBit(Lane lane) {
    return lane == Lane.BULK ? 1 : 0;
  }

  static String getPath(long volumeId) {
    return DIRECTORY + "/" + HexFormat.of().toHexDigits(volumeId) + ".volume";
  }

  /** Returns the IDs of the volumes of {@code lane}, oldest first. */
  static List<Long> listIds(FileSystem fileSystem, Lane lane) throws IOException {
    return fileSystem.listDirectory(DIRECTORY).stream()
        .map(DirectoryEntry::name)
        .filter(NAME.asMatchPredicate())
        .map(name -> HexFormat.fromHexDigitsToLong(name, 0, 16))
        .filter(id -> getLane(id) == lane)
        .toList();
  }
}
