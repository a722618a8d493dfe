package no.flette.server.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import no.flette.core.Dot;
import no.flette.core.Hash;
import no.flette.core.PackRange;
import no.flette.grid.FolderId;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.ParsedHeader;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.format.WireTypes;
import no.flette.grid.placement.HolderSet;
import no.flette.grid.proto.Commit;
import no.flette.grid.trust.Commits;
import no.flette.platform.store.KeyValueStore.Row;
import no.flette.server.proto.CommitRecord;
import no.flette.server.proto.CommitRow;
import no.flette.server.proto.Location;
import no.flette.server.proto.LogRow;
import no.flette.server.proto.PrepareRecord;
import org.jspecify.annotations.Nullable;

/**
 * The commits, by dot and in arrival order. A segment has rows in the {@link ReferenceIndex}
 * exactly while it is prepared or its commit is pinned.
 */
public final class CommitIndex {
  private final Index index;
  private final int serverNumber;
  private final VolumeIndex volumes;
  private final ReferenceIndex references;
  private final PreparedIndex prepared;
  private final HolderSetIndex holderSets;
  private LogRow head = LogRow.getDefaultInstance();

  /** Spares a server that never released a moved segment a lookup per commit. */
  private boolean hasMovedCommits;

  CommitIndex(
      Index index,
      int serverNumber,
      VolumeIndex volumes,
      ReferenceIndex references,
      HolderSetIndex holderSets) {
    this.holderSets = holderSets;
    this.serverNumber = serverNumber;
    this.index = index;
    this.volumes = volumes;
    this.references = references;
    this.prepared = new PreparedIndex(index, volumes);
  }

  void loadCachedRows() {
    hasMovedCommits =
        !index.scanPrefix(Table.MOVED.encodeKey(), Table.MOVED.encodeKey(), 1).isEmpty();
    LogRow storedHead = index.getMessage(Table.LOG_HEAD.encodeKey(), LogRow.parser());
    head = storedHead == null ? LogRow.getDefaultInstance() : storedHead;
  }

  /** Returns the row of the newest commit; its sequence number is 0 if there is none. */
  public LogRow getHead() {
    return head;
  }

  public long getCommitCount() {
    return index.getLong(Table.COMMIT_COUNT.encodeKey());
  }

  public PreparedIndex getPrepared() {
    return prepared;
  }

  /** Returns the first commit with one of the counters {@code first} to {@code last}, inclusive. */
  public @Nullable StoredCommit findFirstCommit(
      FolderId folderId, long replicaId, long first, long last) {
    StoredCommit stored =
        findFirstFrom(
            Table.COMMIT.encodeKey(folderId.value(), replicaId),
            Table.COMMIT.encodeKey(folderId.value(), replicaId, first));
    return stored != null && first <= last && stored.commit().firstDot().counter() <= last
        ? stored
        : null;
  }

  /** Returns the commit that follows {@code after} in the key order of all folders. */
  public @Nullable StoredCommit findNextCommit(CommitKey after) {
    return findFirstFrom(
        Table.COMMIT.encodeKey(), Index.getSuccessor(after.encodeKey(Table.COMMIT)));
  }

  /** Returns the commit that has the dot of {@code key}. */
  public @Nullable StoredCommit findCommit(CommitKey key) {
    return findFirstCommit(key.folderId(), key.replicaId(), key.lastCounter(), key.lastCounter());
  }

  /** Returns the first commit that has one of the dots of {@code commit}. */
  public @Nullable StoredCommit findOverlap(SignedCommit commit) {
    CommitKey key = CommitKey.of(commit);
    return findFirstCommit(
        key.folderId(), key.replicaId(), commit.firstDot().counter(), key.lastCounter());
  }

  /** Returns a commit that another row of the index names. */
  public StoredCommit getCommit(CommitKey commitKey) {
    byte[] key = commitKey.encodeKey(Table.COMMIT);
    return parseCommit(key, index.getMessage(key, CommitRow.parser()));
  }

  /** Returns the serialized header of a stored commit. */
  public ByteString getHeader(CommitKey commitKey) {
    return index
        .requireMessage(commitKey.encodeKey(Table.HEADER), PrepareRecord.parser())
        .getHeader();
  }

  /** Returns the highest stored dot of each replica of a folder. */
  public List<Dot> listLastDots(FolderId folderId) {
    byte[] prefix = Table.REPLICA.encodeKey(folderId.value());
    List<Dot> dots = new ArrayList<>();
    for (Row row : index.scanPrefix(prefix, prefix, Integer.MAX_VALUE)) {
      dots.add(new Dot(Table.readWord(row.key(), 1), index.parseLong(row)));
    }
    return dots;
  }

  /** Returns the rows of all folders from {@code firstSequence}. */
  public List<LogRow> listLog(long firstSequence, int limit) {
    return parseLogRows(
        index.scanPrefix(Table.LOG.encodeKey(), Table.LOG.encodeKey(firstSequence), limit));
  }

  /** Returns the rows of one folder from {@code firstSequence}. */
  public List<LogRow> listFolderLog(FolderId folderId, long firstSequence, int limit) {
    return parseLogRows(
        index.scanPrefix(
            Table.FOLDER_LOG.encodeKey(folderId.value()),
            Table.FOLDER_LOG.encodeKey(folderId.value(), firstSequence),
            limit));
  }

  /**
   * Returns the commits from {@code fromKey} of a table that is keyed like {@link Table#COMMIT}.
   */
  public List<CommitKey> listKeys(byte[] prefix, byte[] fromKey, int limit) {
    return index.scanPrefix(prefix, fromKey, limit).stream()
        .map(row -> CommitKey.decodeKey(row.key(), 0))
        .toList();
  }

  /**
   * Returns the payloads that follow {@code after} in its folder, without validating them again.
   */
  public List<Commit> listCommitsAfter(CommitKey after, int limit) {
    List<Commit> commits = new ArrayList<>();
    for (Row row :
        index.scanPrefix(
            Table.COMMIT.encodeKey(after.folderId().value()),
            Index.getSuccessor(after.encodeKey(Table.COMMIT)),
            limit)) {
      try {
        commits.add(
            Commit.parseFrom(index.parseRow(row, CommitRow.parser()).getCommit().getPayload()));
      } catch (InvalidProtocolBufferException _) {
        throw index.invalidateIndex(row.key());
      }
    }
    return commits;
  }

  /**
   * Returns whether this server keeps the references of {@code commit}, or will once it is stored.
   */
  public boolean isPinned(SignedCommit commit) {
    CommitKey key = CommitKey.of(commit);
    return isListedIn(commit) ? !isMoved(key) : isSubstitute(key);
  }

  /** The same as {@link #isPinned(SignedCommit)}, for a result of {@link #listCommitsAfter}. */
  public boolean isPinned(CommitKey key, Commit commit) {
    return isListedIn(commit.getHolders()) ? !isMoved(key) : isSubstitute(key);
  }

  /** Answers without parsing the commit, because each of the other holders asks about it. */
  public boolean isStoredAsHolder(CommitKey key, ByteString holders) {
    return isListedIn(holders) && containsCommit(key) && !isMoved(key);
  }

  /** Returns whether a stored commit ends at the dot of {@code key}. */
  public boolean containsCommit(CommitKey key) {
    return index.containsKey(key.encodeKey(Table.COMMIT));
  }

  private boolean isMoved(CommitKey key) {
    return hasMovedCommits && index.containsKey(key.encodeKey(Table.MOVED));
  }

  private boolean isListedIn(SignedCommit commit) {
    return commit.holders().numbers().contains(serverNumber);
  }

  private boolean isListedIn(ByteString holders) {
    for (byte number : holders) {
      if (Byte.toUnsignedInt(number) == serverNumber) {
        return true;
      }
    }
    return false;
  }

  boolean isSubstitute(CommitKey key) {
    return index.containsKey(PinKey.of(key).encodeKey(Table.SUBSTITUTE));
  }

  /** Ends the pin of a pinned commit. The commit stays, because barriers rely on it. */
  void releasePin(CommitKey key) {
    StoredCommit stored = getCommit(key);
    removePinRows(stored);
    if (isListedIn(stored.commit())) {
      index.putKey(key.encodeKey(Table.MOVED));
      hasMovedCommits = true;
    }
  }

  private void removePinRows(StoredCommit stored) {
    releaseReferences(stored.commit());
    index.deleteKey(PinKey.of(stored.getKey()).encodeKey(Table.SUBSTITUTE));
    holderSets.removeSegment(
        new HolderSet(stored.commit().folder(), stored.commit().holders()), stored.sequence());
  }

  /** Removes a commit that a base checkpoint covers. The caller commits the index. */
  public void dropCommit(StoredCommit stored) {
    CommitKey key = stored.getKey();
    long folder = key.folderId().value();
    if (isPinned(stored.commit())) {
      removePinRows(stored);
    } else {
      index.deleteKey(key.encodeKey(Table.MOVED));
    }
    volumes.removeLocation(getRow(key).getLocation());
    index.deleteKey(key.encodeKey(Table.COMMIT));
    index.deleteKey(key.encodeKey(Table.HEADER));
    index.deleteKey(Table.LOG.encodeKey(stored.sequence()));
    index.deleteKey(Table.FOLDER_LOG.encodeKey(folder, stored.sequence()));
    index.addToLong(Table.COMMIT_COUNT.encodeKey(), -1);
    if (findFirstCommit(key.folderId(), key.replicaId(), 1, Long.MAX_VALUE) == null) {
      index.deleteKey(Table.REPLICA.encodeKey(folder, key.replicaId()));
    }
  }

  /** Removes a prepared segment, if it is present. The caller commits the index. */
  public void releasePrepared(FolderId folderId, ParsedHeader header) {
    if (!prepared.removeRecord(folderId, header.segmentId())) {
      return;
    }
    Dot first = header.firstDot();
    StoredCommit stored = findCommit(new CommitKey(folderId, first.replicaId(), first.counter()));
    if (stored == null
        || !stored.commit().segmentId().equals(header.segmentId())
        || !isPinned(stored.commit())) {
      references.orphanRanges(
          ReferenceIndex.Owner.ofSegment(folderId, header.segmentId()), header.references());
    }
  }

  /** Returns the references of a stored commit. */
  public List<PackRange> getReferences(CommitKey key) {
    try {
      return ParsedHeader.parseHeader(getHeader(key)).references();
    } catch (FormatException e) {
      throw index.invalidateIndex(key.encodeKey(Table.HEADER));
    }
  }

  void insertPrepared(
      FolderId folderId, ParsedHeader header, PrepareRecord record, Location location) {
    prepared.putRecord(folderId, header.segmentId(), record, location);
    references.addRanges(
        ReferenceIndex.Owner.ofSegment(folderId, header.segmentId()), header.references());
  }

  /** Returns whether the index holds {@code commit} afterwards: the first to claim a dot wins. */
  boolean insertCommit(
      SignedCommit commit, ParsedHeader header, CommitRecord record, Location location) {
    CommitKey key = CommitKey.of(commit);
    StoredCommit existing = findOverlap(commit);
    if (existing == null) {
      appendToLog(key, commit, record);
      putRow(
          key,
          CommitRow.newBuilder()
              .setCommit(record.getCommit())
              .setSequence(head.getSequence())
              .setLocation(location)
              .build());
    } else if (!existing.commit().hash().equals(commit.hash())) {
      return false;
    } else if (record.getIsSubstitute() || !isSubstitute(key)) {
      moveCommit(key, location);
    }
    if (record.getIsSubstitute() && isListedIn(commit)) {
      index.deleteKey(key.encodeKey(Table.MOVED));
    } else if (record.getIsSubstitute()) {
      index.putKey(PinKey.of(key).encodeKey(Table.SUBSTITUTE));
    }
    if (!isPinned(commit)) {
      releasePrepared(key.folderId(), header);
      return true;
    }
    holderSets.addSegment(
        new HolderSet(commit.folder(), commit.holders()),
        existing == null ? head.getSequence() : existing.sequence(),
        key);
    if (!prepared.removeRecord(key.folderId(), commit.segmentId())) {
      references.addRanges(
          ReferenceIndex.Owner.ofSegment(key.folderId(), commit.segmentId()), header.references());
    }
    return true;
  }

  void moveCommit(CommitKey key, Location location) {
    CommitRow row = getRow(key);
    volumes.removeLocation(row.getLocation());
    putRow(key, row.toBuilder().setLocation(location).build());
  }

  private @Nullable StoredCommit findFirstFrom(byte[] prefix, byte[] fromKey) {
    List<Row> rows = index.scanPrefix(prefix, fromKey, 1);
    return rows.isEmpty()
        ? null
        : parseCommit(rows.getFirst().key(), index.parseRow(rows.getFirst(), CommitRow.parser()));
  }

  private CommitRow getRow(CommitKey key) {
    return index.requireMessage(key.encodeKey(Table.COMMIT), CommitRow.parser());
  }

  private void putRow(CommitKey key, CommitRow row) {
    index.putMessage(key.encodeKey(Table.COMMIT), row);
    volumes.addLocation(row.getLocation(), key.encodeKey(Table.COMMIT));
  }

  private void releaseReferences(SignedCommit commit) {
    if (prepared.findRecord(commit.folder(), commit.segmentId()) == null) {
      references.releaseRanges(
          ReferenceIndex.Owner.ofSegment(commit.folder(), commit.segmentId()),
          getReferences(CommitKey.of(commit)));
    }
  }

  private void appendToLog(CommitKey key, SignedCommit commit, CommitRecord record) {
    byte[] chained =
        ByteBuffer.allocate(Long.BYTES + Hash.BYTES)
            .putLong(head.getDigest())
            .put(commit.hash().toBytes())
            .array();
    head =
        LogRow.newBuilder()
            .setSequence(head.getSequence() + 1)
            .setDigest(Hash.computeHash(chained).word0())
            .setPreviousDigest(head.getDigest())
            .setFolderId(commit.folder().value())
            .setReplicaId(key.replicaId())
            .setLastCounter(key.lastCounter())
            .setHolders(WireTypes.toProto(commit.holders()))
            .build();
    index.putMessage(Table.LOG_HEAD.encodeKey(), head);
    index.putMessage(Table.LOG.encodeKey(head.getSequence()), head);
    index.putMessage(Table.FOLDER_LOG.encodeKey(commit.folder().value(), head.getSequence()), head);
    index.addToLong(Table.COMMIT_COUNT.encodeKey(), 1);
    index.putMessage(
        key.encodeKey(Table.HEADER),
        PrepareRecord.newBuilder().setHeader(record.getHeader()).build());
    byte[] replicaKey = Table.REPLICA.encodeKey(commit.folder().value(), key.replicaId());
    index.putLong(replicaKey, Math.max(index.getLong(replicaKey), key.lastCounter()));
  }

  private List<LogRow> parseLogRows(List<Row> rows) {
    return rows.stream().map(row -> index.parseRow(row, LogRow.parser())).toList();
  }

  private StoredCommit parseCommit(byte[] key, @Nullable CommitRow row) {
    if (row == null) {
      throw index.invalidateIndex(key);
    }
    try {
      return new StoredCommit(Commits.parseCommit(row.getCommit()), row.getSequence());
    } catch (FormatException e) {
      throw index.invalidateIndex(key);
    }
  }
}
