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
  /** A {@link PinKey}: the segments that this server pins without being a listed holder. */
  SUBSTITUTE('S'),
  /**
   * As {@link #COMMIT}: the segments that list this server, and that it has released after a move.
   */
  MOVED('m'),
  /** Folder, first word of the hash of the listed holders: the holder sets with a pin. */
  HOLDER_SET('h'),
  /** As {@link #HOLDER_SET}, kind, then a sequence number, or a checkpoint and a group number. */
  SET_MEMBER('s'),
  /** Sequence number: the log of assignments. */
  ASSIGNMENT('a'),
  /** As {@link #HOLDER_SET}: those that list this server, and that some assignment took from it. */
  EXCLUSION('e'),
  /** Peer, then as {@link #HOLDER_SET}: the holder sets to list on that peer. */
  SET_LISTING('l'),
  /** Rank, then a {@link PinKey}: pins that may lack a range. */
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
  /** No words: the peers that this server has written off. */
  WRITE_OFFS('w'),
  /** No words: the progress of the scrubber. */
  SCRUB('B'),
  /** Folder, first word of the checkpoint ID. */
  CHECKPOINT('K'),
  /** As {@link #CHECKPOINT}: how far a base checkpoint is applied. */
  BASE_PINS('A'),
  /** A {@link PinKey}: the pinned reference groups. */
  GROUP('G'),
  /** Folder, pack (2 words), owner (2 words): the ranges that must not be collected. */
  REFERENCE('X'),
  /** Folder, wall-clock time, pack (2 words): packs that may never get a reference. */
  ORPHAN('W'),
  /** Folder, pack (2 words): packs that have lost a reference. */
  RELEASED('Y'),
  /** Volume: its size and live bytes. */
  VOLUME('M'),
  /** Volume, position: the key of the row that depends on these bytes. */
  LOCATION('J'),
  /** No words: the number of rows in {@link #COMMIT}. */
  COMMIT_COUNT('I'),
  /** Folder: the total size of its extents. */
  SHARE_BYTES('Z'),
  /** Folder, first word of a key fingerprint: that node's recent uploads. */
  UPLOAD_BYTES('u'),
  /** First word of the hash of a device's name: its last contact. */
  DEVICE_CONTACT('d'),
  /** Folder, kind: when this server received a reduction of the retention or a retirement. */
  RECEIPT('r');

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

  boolean containsKey(byte[] key) {
    return key[0] == prefix;
  }

  /** Returns the word at {@code index} of a key. */
  public static long readWord(byte[] key, int index) {
    return ByteBuffer.wrap(key).getLong(1 + index * Long.BYTES);
  }
}
