package no.flette.server.store;

import java.nio.ByteBuffer;

/** The key spaces of the index. A key is a table's prefix followed by 64-bit words. */
public enum Table {
  /** No words: the format version and server number. */
  FORMAT('F'),
  /** Lane. */
  INDEXED_POSITION('V'),
  /** Folder, pack (2 words), end offset. */
  EXTENT('E'),
  /** Folder, pack (2 words), end offset: extents that failed a read. */
  DAMAGED_EXTENT('D'),
  /** Folder, segment ID (4 words). */
  PREPARED('P'),
  /** Folder, replica, last counter. */
  COMMIT('C'),
  /** As {@link #COMMIT}: the segment header. */
  HEADER('H'),
  /** As {@link #COMMIT}: segments that this server keeps without being a listed holder. */
  SUBSTITUTE('S'),
  /** Rank, folder, replica, last counter: pinned segments that may lack a reference. */
  REPAIR_QUEUE('Q'),
  /** Folder, replica: the highest counter. */
  REPLICA('R'),
  /** Sequence number. */
  LOG('L'),
  /** Folder, sequence number. */
  FOLDER_LOG('O'),
  /** No words: the last row of {@link #LOG}. */
  LOG_HEAD('T'),
  /** Peer: how much of the peer's log this server has processed. */
  PEER_CURSOR('U'),
  /** No words: present once this disk has completed a recovery. */
  INTACT('N'),
  /** No words: the progress of the scrubber. */
  SCRUB('B'),
  /** No words: the total size of all extents. */
  SHARE_BYTES('Z');

  private final byte prefix;

  Table(char prefix) {
    this.prefix = (byte) prefix;
  }

  /** Returns a key that is ordered by the unsigned value of each of {@code words}. */
  public byte[] encodeKey(long... words) {
    ByteBuffer key = ByteBuffer.allocate(1 + words.length * Long.BYTES).put(prefix);
    for (long word : words) {
      key.putLong(word);
    }
    return key.array();
  }

  /** Returns the word at {@code index} of a key. */
  public static long readWord(byte[] key, int index) {
    return ByteBuffer.wrap(key).getLong(1 + index * Long.BYTES);
  }
}
