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

  private Volumes() {}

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
    return fileSystem.list(DIRECTORY).stream()
        .map(DirectoryEntry::name)
        .filter(NAME.asMatchPredicate())
        .map(name -> HexFormat.fromHexDigitsToLong(name, 0, 16))
        .filter(id -> (id >>> 32 & 1) == getLaneBit(lane))
        .toList();
  }
}
