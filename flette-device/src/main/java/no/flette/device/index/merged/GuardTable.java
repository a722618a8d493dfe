package no.flette.device.index.merged;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import no.flette.core.Dot;
import no.flette.core.LiveRecord;
import no.flette.core.PathKeys;
import no.flette.core.RecordId;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.RecordRows;
import no.flette.device.index.rows.RowCodec;
import no.flette.device.index.rows.StoredNode;
import no.flette.device.index.store.RowReader;
import no.flette.device.index.store.RowWriter;
import no.flette.device.index.store.Table;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/**
 * Finds the guarded KEEPs that depend on a directory's record. It counts them by the parent of
 * their home path, so a rename adds a row per directory and not per file.
 */
public final class GuardTable {
  /**
   * What the KEEPs with a guard depend on.
   *
   * @param moveCount that of the directory's link; -1 if it has no enabled record
   */
  record Status(boolean isDead, long moveCount, long moveId) {
    boolean hasHigherLink(Status other) {
      return moveCount != other.moveCount ? moveCount > other.moveCount : moveId > other.moveId;
    }
  }

  /** {@code status} is the one with which the KEEPs were evaluated, or will be by a cursor. */
  private record Guard(RecordId id, Status status, long keepCount) {}

  private final KeyValueStore store;
  private final EntryTable entries;

  /** The home paths of the guards, so that a change of any other path needs no lookup. */
  private final Set<String> homePaths = new HashSet<>();

  private final Map<RecordId, Map<String, Long>> deltasByGuard = new LinkedHashMap<>();
  private final Map<Dot, Long> unappliedDeltas = new LinkedHashMap<>();

  public GuardTable(KeyValueStore store, EntryTable entries) {
    this.store = store;
    this.entries = entries;
    homePaths.addAll(listGuardHomes());
  }

  public List<String> listGuardHomes() {
    return Table.GUARDS.listPaths(store, "", Integer.MAX_VALUE);
  }

  /**
   * Counts the guards of {@code record} {@code delta} times, from the next {@link #flushCounts}.
   */
  void addRecord(LiveRecord record, boolean isUnapplied, long delta) {
    for (RecordId id : record.getGuard()) {
      if (isUnapplied) {
        unappliedDeltas.merge(id.dot(), delta, Long::sum);
      }
      deltasByGuard
          .computeIfAbsent(id, _ -> new LinkedHashMap<>())
          .merge(PathKeys.getParent(record.getNode().homePath()), delta, Long::sum);
    }
  }

  void flushCounts(Function<RecordId, Status> getStatus) {
    deltasByGuard.forEach((id, deltas) -> {
      deltas.values().removeIf(delta -> delta == 0);
      deltas.forEach((directory, delta) -> addKeepCount(id.dot(), directory, delta));
      long totalDelta = deltas.values().stream().mapToLong(Long::longValue).sum();
      if (totalDelta != 0) {
        String homePath = id.node().homePath();
        Map<RecordId, Guard> guards = readGuards(homePath);
        Guard old = guards.computeIfAbsent(id, _ -> new Guard(id, getStatus.apply(id), 0));
        guards.put(id, new Guard(id, old.status(), old.keepCount() + totalDelta));
        writeGuards(homePath, guards.values());
      }
    });
    deltasByGuard.clear();
    unappliedDeltas.forEach((dot, delta) -> {
      var _ = Table.addToCount(store, Table.UNAPPLIED_KEEPS.getKey(dot, ""), delta);
    });
    unappliedDeltas.clear();
  }

  /**
   * Returns whether {@code dot} guards one of the {@link StoredNode#unappliedKeeps} of any node.
   */
  boolean hasUnappliedKeeps(Dot dot) {
    return store.getValue(Table.UNAPPLIED_KEEPS.getKey(dot, "")) != null;
  }

  /**
   * Stores the status of each guard at {@code homePath}.
   *
   * @param onChange receives the dot of each changed guard, and the cursor that it needs
   */
  void updateStatuses(
      String homePath,
      Function<RecordId, Status> getStatus,
      BiConsumer<Dot, ProjectionCursors.Kind> onChange) {
    if (!homePaths.contains(homePath)) {
      return;
    }
    Map<RecordId, Guard> guards = readGuards(homePath);
    for (Guard guard : List.copyOf(guards.values())) {
      Status status = getStatus.apply(guard.id());
      if (!status.equals(guard.status())) {
        guards.put(guard.id(), new Guard(guard.id(), status, guard.keepCount()));
        writeGuards(homePath, guards.values());
        onChange.accept(
            guard.id().dot(),
            status.isDead() != guard.status().isDead()
                ? ProjectionCursors.Kind.GUARD_LIVENESS
                : status.hasHigherLink(guard.status())
                    ? ProjectionCursors.Kind.HIGHER_LINK
                    : ProjectionCursors.Kind.LOWER_LINK);
      }
    }
  }

  /**
   * Pages through entries that include each home with a KEEP that {@code dot} guards. The first
   * page follows the empty path.
   */
  public List<Entry> listKeepHomes(Dot dot, String afterPath, int limit) {
    List<Entry> homes = new ArrayList<>();
    String directory = afterPath.isEmpty() ? findDirectory(dot, "") : PathKeys.getParent(afterPath);
    String afterName = PathKeys.getName(afterPath);
    while (directory != null && homes.size() < limit) {
      homes.addAll(entries.listChildren(directory, afterName, limit - homes.size()));
      directory = findDirectory(dot, directory + '\0');
      afterName = "";
    }
    return homes;
  }

  /** Call after the rows were deleted. */
  public void clearCache() {
    homePaths.clear();
  }

  private @Nullable String findDirectory(Dot dot, String firstDirectory) {
    Table table = Table.GUARDED_DIRECTORIES;
    byte[] endKey = table.getKey(new Dot(dot.replicaId(), dot.counter() + 1), "");
    List<KeyValueStore.Row> rows = store.scanRows(table.getKey(dot, firstDirectory), endKey, 1);
    return rows.isEmpty() ? null : Table.readText(rows.getFirst().key(), endKey.length);
  }

  private void addKeepCount(Dot dot, String directory, long delta) {
    var _ = Table.addToCount(store, Table.GUARDED_DIRECTORIES.getKey(dot, directory), delta);
  }

  private Map<RecordId, Guard> readGuards(String homePath) {
    Map<RecordId, Guard> guards = new LinkedHashMap<>();
    byte[] value = store.getValue(Table.GUARDS.getKey(homePath));
    if (value != null) {
      RowCodec.parseRow(() -> new RowReader(value, homePath).readList(GuardTable::readGuard))
          .forEach(guard -> guards.put(guard.id(), guard));
    }
    return guards;
  }

  private void writeGuards(String homePath, Collection<Guard> guards) {
    List<Guard> used = guards.stream().filter(guard -> guard.keepCount() > 0).toList();
    if (used.isEmpty()) {
      homePaths.remove(homePath);
      store.deleteKey(Table.GUARDS.getKey(homePath));
    } else {
      homePaths.add(homePath);
      RowWriter row = new RowWriter(homePath);
      row.writeList(used, GuardTable::writeGuard);
      store.putValue(Table.GUARDS.getKey(homePath), row.toBytes());
    }
  }

  private static void writeGuard(RowWriter row, Guard guard) {
    RecordRows.writeRecordId(row, guard.id());
    row.writeNumber(guard.status().isDead() ? 1 : 0);
    row.writeSignedNumber(guard.status().moveCount());
    row.writeLong(guard.status().moveId());
    row.writeNumber(guard.keepCount());
  }

  private static Guard readGuard(RowReader row) throws IOException {
    return new Guard(
        RecordRows.readRecordId(row),
        new Status(row.readNumber() != 0, row.readSignedNumber(), row.readLong()),
        row.readNumber());
  }
}
