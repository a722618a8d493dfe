package no.flette.server.store;

import java.util.List;

/** The pins that may lack a range, by rank. */
public final class RepairQueue {
  /** The rank of a pin whose shares have not been counted. */
  public static final long UNRANKED = 0;

  /** The rank of a pin that rebalancing brings here, and that has 10 shares elsewhere. */
  public static final long MOVE = 500;

  /** The rank of a pin whose last repair failed. */
  public static final long DEFERRED = 1000;

  /**
   * A pin to repair. Between {@link #UNRANKED} and {@link #MOVE}, the rank is its share count plus
   * 1.
   */
  public record Task(long rank, PinKey key) {}

  private final Index index;

  RepairQueue(Index index) {
    this.index = index;
  }

  /** The caller commits the index, together with the pin. */
  public void addTask(Task task) {
    index.putKey(encodeKey(task));
  }

  /** In one transaction, removes {@code tasks} and adds {@code successors}. */
  public void replaceTasks(List<Task> tasks, List<Task> successors) {
    tasks.forEach(task -> index.deleteKey(encodeKey(task)));
    successors.forEach(this::addTask);
    index.commitWrites();
  }

  /** Returns whether changes are ignored, because the index cannot be written. */
  public boolean isReadOnly() {
    return index.isReadOnly();
  }

  /** Returns the first tasks whose rank is at least {@code minRank}. */
  public List<Task> listTasks(long minRank, int limit) {
    return index
        .scanPrefix(Table.REPAIR_QUEUE.encodeKey(), Table.REPAIR_QUEUE.encodeKey(minRank), limit)
        .stream()
        .map(row -> new Task(Table.readWord(row.key(), 0), PinKey.decodeKey(row.key(), 1)))
        .toList();
  }

  private static byte[] encodeKey(Task task) {
    PinKey key = task.key();
    return Table.REPAIR_QUEUE.encodeKey(
        task.rank(), key.folderId().value(), key.kind().getNumber(), key.id(), key.number());
  }
}
