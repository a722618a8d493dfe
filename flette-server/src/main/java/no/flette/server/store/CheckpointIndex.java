package no.flette.server.store;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.grid.FolderId;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.proto.SegmentKey;
import no.flette.grid.trust.Checkpoints;
import no.flette.platform.store.KeyValueStore.Row;
import no.flette.server.proto.CheckpointRecord;
import no.flette.server.proto.CheckpointRow;
import no.flette.server.proto.Location;
import org.jspecify.annotations.Nullable;

/**
 * The retained checkpoints and milestones. A folder has few, so their parsed headers stay in
 * memory.
 */
public final class CheckpointIndex {
  private final Index index;
  private final VolumeIndex volumes;
  private final ReferenceIndex references;
  private final Map<FolderId, List<StoredCheckpoint>> checkpoints = new LinkedHashMap<>();
  private final Map<FolderId, DotSet> baseVectors = new LinkedHashMap<>();
  private final MilestoneIndex milestones = new MilestoneIndex();
  private long digest;

  CheckpointIndex(Index index, VolumeIndex volumes, ReferenceIndex references) {
    this.index = index;
    this.volumes = volumes;
    this.references = references;
  }

  void loadCheckpoints() {
    checkpoints.clear();
    baseVectors.clear();
    milestones.clearMilestones();
    digest = 0;
    byte[] prefix = Table.CHECKPOINT.encodeKey();
    for (Row row : index.scanPrefix(prefix, prefix, Integer.MAX_VALUE)) {
      try {
        addToMemory(parseRecord(index.parseRow(row, CheckpointRow.parser()).getRecord()));
      } catch (FormatException _) {
        throw index.invalidateIndex(row.key());
      }
    }
  }

  /** No listing of checkpoints has these, but {@link #findCheckpoint} finds them. */
  public MilestoneIndex getMilestones() {
    return milestones;
  }

  public List<FolderId> listFolders() {
    return List.copyOf(checkpoints.keySet());
  }

  /** Returns the checkpoints of a folder, oldest first. */
  public List<StoredCheckpoint> listCheckpoints(FolderId folderId) {
    return checkpoints.getOrDefault(folderId, List.of());
  }

  /** Returns the bases that no other base supersedes: one, except after a race of two adoptions. */
  public List<StoredCheckpoint> listCurrentBases(FolderId folderId) {
    return listCheckpoints(folderId).stream()
        .filter(stored -> stored.isBase() && !isBelowBase(stored.parsed()))
        .toList();
  }

  public @Nullable StoredCheckpoint findCheckpoint(FolderId folderId, Hash id) {
    StoredCheckpoint stored = findCheckpoint(PinKey.ofPages(folderId, id));
    return stored != null && stored.getId().equals(id) ? stored : null;
  }

  @Nullable StoredCheckpoint findCheckpoint(PinKey key) {
    return listCheckpoints(key.folderId()).stream()
        .filter(stored -> stored.getId().word0() == key.id())
        .findFirst()
        .orElse(milestones.findMilestone(key));
  }

  /** Returns the dots whose segments this server may have dropped. */
  public DotSet getBaseVector(FolderId folderId) {
    return baseVectors.getOrDefault(folderId, DotSet.EMPTY);
  }

  /** Returns whether a base supersedes {@code checkpoint}. */
  public boolean isBelowBase(ParsedCheckpoint checkpoint) {
    return listCheckpoints(checkpoint.checkpoint().folder()).stream()
        .anyMatch(other -> other.isBase() && other.parsed().supersedesCheckpoint(checkpoint));
  }

  /**
   * Returns whether {@code key} names the pages of a checkpoint that is neither a base nor a saved
   * milestone.
   */
  public boolean isPageKeyAboveBase(PinKey key) {
    StoredCheckpoint stored = findCheckpoint(key);
    return key.kind() == SegmentKey.Kind.PAGES
        && (stored == null || !(stored.isBase() || stored.isSavedMilestone()));
  }

  /** Returns whether devices have no use for {@code stored}. */
  public boolean isSuperseded(StoredCheckpoint stored) {
    return !stored.isTrusted()
        || listCheckpoints(stored.getFolderId()).stream()
            .anyMatch(other -> other.isTrusted() && other.supersedesCheckpoint(stored));
  }

  /** Returns a value that changes with the set of checkpoints and with their base flags. */
  public long getDigest() {
    return digest;
  }

  public CheckpointRecord getRecord(StoredCheckpoint stored) {
    return getRow(stored).getRecord();
  }

  /** Forgets {@code stored} and releases its pages. The caller has released its groups. */
  public void dropCheckpoint(StoredCheckpoint stored) {
    volumes.removeLocation(getRow(stored).getLocation());
    index.deleteKey(stored.encodeKey(Table.CHECKPOINT));
    index.deleteKey(stored.encodeKey(Table.BASE_PINS));
    references.releaseRanges(getPageOwner(stored), stored.parsed().listPageRanges());
    index.commitWrites();
    removeFromMemory(stored);
  }

  /** Returns the checkpoint if it is new. A base never becomes an ordinary checkpoint again. */
  @Nullable StoredCheckpoint insertCheckpoint(CheckpointRecord record, Location location)
      throws FormatException {
    StoredCheckpoint stored = parseRecord(record);
    StoredCheckpoint existing =
        findCheckpoint(PinKey.ofPages(stored.getFolderId(), stored.getId()));
    if (existing == null) {
      references.addRanges(getPageOwner(stored), stored.parsed().listPageRanges());
    } else if (!existing.getId().equals(stored.getId())
        || (existing.isBase() && !stored.isBase())) {
      return null;
    } else {
      volumes.removeLocation(getRow(existing).getLocation());
      removeFromMemory(existing);
    }
    byte[] key = stored.encodeKey(Table.CHECKPOINT);
    index.putMessage(
        key, CheckpointRow.newBuilder().setRecord(record).setLocation(location).build());
    volumes.addLocation(location, key);
    addToMemory(stored);
    return existing == null ? stored : null;
  }

  private CheckpointRow getRow(StoredCheckpoint stored) {
    return index.requireMessage(stored.encodeKey(Table.CHECKPOINT), CheckpointRow.parser());
  }

  private void addToMemory(StoredCheckpoint stored) {
    if (stored.parsed().checkpoint().isMilestone()) {
      milestones.addMilestone(stored);
      return;
    }
    checkpoints.put(
        stored.getFolderId(),
        Stream.concat(listCheckpoints(stored.getFolderId()).stream(), Stream.of(stored))
            .sorted(Comparator.comparingLong(StoredCheckpoint::arrivalMillis))
            .toList());
    if (stored.isBase()) {
      baseVectors.merge(stored.getFolderId(), stored.parsed().vector(), DotSet::computeUnion);
    }
    digest ^= computeDigest(stored);
  }

  /** The base vector stays, because a base is dropped only under a base that covers it. */
  private void removeFromMemory(StoredCheckpoint stored) {
    if (stored.parsed().checkpoint().isMilestone()) {
      milestones.removeMilestone(stored);
      return;
    }
    checkpoints.put(
        stored.getFolderId(),
        listCheckpoints(stored.getFolderId()).stream()
            .filter(other -> !other.getId().equals(stored.getId()))
            .toList());
    digest ^= computeDigest(stored);
  }

  private static long computeDigest(StoredCheckpoint stored) {
    return stored.isBase() ? stored.getId().word1() : stored.getId().word0();
  }

  private static ReferenceIndex.Owner getPageOwner(StoredCheckpoint stored) {
    return ReferenceIndex.Owner.of(PinKey.ofPages(stored.getFolderId(), stored.getId()));
  }

  private static StoredCheckpoint parseRecord(CheckpointRecord record) throws FormatException {
    return new StoredCheckpoint(
        ParsedCheckpoint.parseCheckpoint(
            Checkpoints.parseCheckpoint(record.getCheckpoint()), record.getHeader()),
        record.getArrivalMillis(),
        record.getIsBase());
  }
}
