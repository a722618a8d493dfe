package no.flette.platform.fs;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * A macOS access control list, and its external form: a big-endian {@code struct kauth_filesec}.
 * The kernel applies inheritance only when it creates an entry, so one that is renamed into its
 * directory needs it done here. Pure.
 */
record MacAcl(int flags, List<Entry> entries) {
  static final MacAcl EMPTY = new MacAcl(0, List.of());

  static final int INHERITED = 1 << 4;
  static final int FILE_INHERIT = 1 << 5;
  static final int DIRECTORY_INHERIT = 1 << 6;
  static final int LIMIT_INHERIT = 1 << 7;
  static final int ONLY_INHERIT = 1 << 8;

  private static final int MAGIC = 0x012cc16d;

  /** The magic number and the GUIDs of the owner and the group precede the entry count. */
  private static final int COUNT_OFFSET = 36;

  private static final int HEADER_BYTES = 44;
  private static final int ENTRY_BYTES = 24;

  /** The low four bits of {@code flags} tell whether {@code rights} are allowed or denied. */
  record Entry(UUID principal, int flags, int rights) {
    private Entry deriveChildEntry(boolean isDirectory) {
      int clearedFlags =
          isDirectory && (flags & LIMIT_INHERIT) == 0
              ? ONLY_INHERIT
              : FILE_INHERIT | DIRECTORY_INHERIT | LIMIT_INHERIT | ONLY_INHERIT;
      return new Entry(principal, (flags & ~clearedFlags) | INHERITED, rights);
    }
  }

  /** Returns the list of an entry that is created in a directory with this one. */
  MacAcl deriveChildAcl(boolean isDirectory) {
    return new MacAcl(
        0,
        entries.stream()
            .filter(
                entry -> (entry.flags() & (isDirectory ? DIRECTORY_INHERIT : FILE_INHERIT)) != 0)
            .map(entry -> entry.deriveChildEntry(isDirectory))
            .toList());
  }

  static MacAcl decodeAcl(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes).position(COUNT_OFFSET);
    int entryCount = buffer.getInt();
    int flags = buffer.getInt();
    List<Entry> entries = new ArrayList<>();
    for (int index = 0; index < entryCount; index++) {
      entries.add(
          new Entry(
              new UUID(buffer.getLong(), buffer.getLong()), buffer.getInt(), buffer.getInt()));
    }
    return new MacAcl(flags, entries);
  }

  byte[] encodeAcl() {
    ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + ENTRY_BYTES * entries.size());
    buffer.putInt(MAGIC).position(COUNT_OFFSET).putInt(entries.size()).putInt(flags);
    for (Entry entry : entries) {
      buffer
          .putLong(entry.principal().getMostSignificantBits())
          .putLong(entry.principal().getLeastSignificantBits())
          .putInt(entry.flags())
          .putInt(entry.rights());
    }
    return buffer.array();
  }
}
