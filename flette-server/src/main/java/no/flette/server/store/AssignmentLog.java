package no.flette.server.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import no.flette.core.Hash;
import no.flette.core.ServerSet;
import no.flette.grid.format.FormatException;
import no.flette.grid.placement.HolderSet;
import no.flette.grid.proto.Assignments;
import no.flette.grid.proto.LogCursor;
import no.flette.platform.store.KeyValueStore.Row;
import no.flette.server.proto.AssignmentRow;

/**
 * Every assignment that this server has adopted, in order. Peers copy it like the log of commits.
 * If all servers lose an assignment, its shares move back to the listed holders.
 */
public final class AssignmentLog {
  private static final int PAGE_ROW_COUNT = 256;

  private final Index index;
  private final int serverNumber;
  private final Map<HolderSet, Assignment> current = new HashMap<>();
  private final List<Runnable> listeners = new ArrayList<>();
  private LogCursor head = LogCursor.getDefaultInstance();

  AssignmentLog(Index index, int serverNumber) {
    this.index = index;
    this.serverNumber = serverNumber;
  }

  void loadAssignments() {
    current.clear();
    long count = visitAssignments(0, assignment -> current.put(assignment.set(), assignment));
    head = createCursor(count);
  }

  /** Runs {@code listener} after assignments have changed. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  public LogCursor getHead() {
    return head;
  }

  public Assignment getAssignment(HolderSet set) {
    return Objects.requireNonNullElseGet(current.get(set), () -> Assignment.createInitial(set));
  }

  public ServerSet getHolders(HolderSet set) {
    Assignment assignment = current.get(set);
    return assignment == null ? set.listed() : assignment.getHolders();
  }

  /**
   * Returns whether this server or a peer may have found that this server is no holder of {@code
   * set}.
   */
  public boolean wasExcluded(HolderSet set) {
    return !set.listed().numbers().contains(serverNumber)
        || (current.containsKey(set)
            && index.containsKey(HolderSetIndex.encodeKey(Table.EXCLUSION, set)));
  }

  /** Merges {@code assignments} and commits the index. */
  public void mergeAssignments(List<Assignment> assignments) throws IOException {
    index.requireWritable();
    LogCursor previousHead = head;
    for (Assignment assignment : assignments) {
      if (!assignment.getHolders().numbers().contains(serverNumber)
          && !wasExcluded(assignment.set())) {
        index.putKey(HolderSetIndex.encodeKey(Table.EXCLUSION, assignment.set()));
      }
      Assignment previous = getAssignment(assignment.set());
      Assignment merged = previous.mergeWith(assignment);
      if (!merged.equals(previous)) {
        appendAssignment(merged);
      }
    }
    index.commitWrites();
    index.requireWritable();
    if (!head.equals(previousHead)) {
      listeners.forEach(Runnable::run);
    }
  }

  /** Starts from the beginning if {@code after} is from before a wipe or a rollback. */
  public Assignments readPage(LogCursor after) {
    long afterCount =
        after.getSequence() <= head.getSequence() && createCursor(after.getSequence()).equals(after)
            ? after.getSequence()
            : 0;
    Assignments.Builder page = Assignments.newBuilder();
    listAssignments(afterCount).forEach(assignment -> page.addEntries(assignment.toProto()));
    return page.setCursor(createCursor(afterCount + page.getEntriesCount())).build();
  }

  /** Returns the holder sets of the assignments after the first {@code afterCount}. */
  public Set<HolderSet> listChangedSets(long afterCount) {
    Set<HolderSet> sets = new HashSet<>();
    var _ = visitAssignments(afterCount, assignment -> sets.add(assignment.set()));
    return sets;
  }

  /** Returns the length of the log. */
  private long visitAssignments(long afterCount, Consumer<Assignment> visitor) {
    long count = afterCount;
    for (List<Assignment> page = listAssignments(count);
        !page.isEmpty();
        page = listAssignments(count)) {
      page.forEach(visitor);
      count += page.size();
    }
    return count;
  }

  private List<Assignment> listAssignments(long afterCount) {
    List<Assignment> assignments = new ArrayList<>();
    for (Row row :
        index.scanPrefix(
            Table.ASSIGNMENT.encodeKey(),
            Table.ASSIGNMENT.encodeKey(afterCount + 1),
            PAGE_ROW_COUNT)) {
      try {
        assignments.add(
            Assignment.fromProto(index.parseRow(row, AssignmentRow.parser()).getAssignment()));
      } catch (FormatException _) {
        throw index.invalidateIndex(row.key());
      }
      if (Table.readWord(row.key(), 0) != afterCount + assignments.size()) {
        throw index.invalidateIndex(row.key());
      }
    }
    return assignments;
  }

  private LogCursor createCursor(long count) {
    return count <= 0
        ? LogCursor.getDefaultInstance()
        : LogCursor.newBuilder()
            .setSequence(count)
            .setDigest(
                index
                    .requireMessage(Table.ASSIGNMENT.encodeKey(count), AssignmentRow.parser())
                    .getDigest())
            .build();
  }

  private void appendAssignment(Assignment assignment) {
    AssignmentRow.Builder row =
        AssignmentRow.newBuilder().setAssignment(assignment.toProto()).setDigest(head.getDigest());
    row.setDigest(Hash.computeHash(row.build().toByteArray()).word0());
    head =
        LogCursor.newBuilder()
            .setSequence(head.getSequence() + 1)
            .setDigest(row.getDigest())
            .build();
    index.putMessage(Table.ASSIGNMENT.encodeKey(head.getSequence()), row.build());
    current.put(assignment.set(), assignment);
  }
}
