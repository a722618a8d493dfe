package no.flette.simulation;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import no.flette.simulation.Inode.Location;
import org.jspecify.annotations.Nullable;

/**
 * The directory operations that are not durable yet.
 *
 * <p>A power loss keeps any subset that is closed under dependency. An operation depends on earlier
 * ones that involve the same inode or entry. A rename also depends on the directories that lead to
 * its target, and a directory's removal on the operations that emptied it. No inode is therefore
 * lost or linked twice.
 */
final class DirectoryJournal {
  private record Entry(Inode directory, String key) {}

  private record AllEntries(Inode directory) {}

  /** A creation if {@code source} is null, a removal if {@code target} is null. */
  private record Move(Inode inode, @Nullable Location source, @Nullable Location target) {}

  /** Moves that persist together or not at all. */
  static final class Transaction {
    private final List<Move> moves = new ArrayList<>();
    private final List<Object> provided = new ArrayList<>();
    private final List<Object> required = new ArrayList<>();

    void moveInode(Inode inode, @Nullable Location target) {
      Location source = inode.location;
      moves.add(new Move(inode, source, target));
      provided.add(inode);
      required.add(inode);
      addEntry(source);
      addEntry(target);
      if (target == null) {
        required.add(new AllEntries(inode));
      } else if (source != null) {
        for (Inode parent = target.directory(); parent != null; parent = parent.getParent()) {
          required.add(parent);
        }
      }
      inode.moveTo(target);
    }

    private void addEntry(@Nullable Location location) {
      if (location != null) {
        Entry entry = new Entry(location.directory(), location.key());
        provided.add(entry);
        provided.add(new AllEntries(location.directory()));
        required.add(entry);
      }
    }
  }

  private List<Transaction> unsynced = new ArrayList<>();

  Transaction beginTransaction() {
    Transaction transaction = new Transaction();
    unsynced.add(transaction);
    return transaction;
  }

  void syncDirectories(Collection<Inode> directories) {
    Set<Object> required = new HashSet<>();
    directories.forEach(directory -> required.add(new AllEntries(directory)));
    syncProviders(required);
  }

  /** Makes durable the moves of {@code inodes} and of their ancestors. */
  void syncInodes(Collection<Inode> inodes) {
    Set<Object> required = new HashSet<>();
    for (Inode inode : inodes) {
      for (Inode member = inode; member != null; member = member.getParent()) {
        required.add(member);
      }
    }
    syncProviders(required);
  }

  private void syncProviders(Set<Object> required) {
    List<Transaction> remaining = new ArrayList<>();
    for (Transaction transaction : unsynced.reversed()) {
      if (Collections.disjoint(required, transaction.provided)) {
        remaining.add(transaction);
      } else {
        required.addAll(transaction.required);
      }
    }
    Collections.reverse(remaining);
    unsynced = remaining;
  }

  void syncAll() {
    unsynced.clear();
  }

  void losePower(RandomGenerator random) {
    double lossProbability = random.nextInt(5) / 4.0;
    Set<Object> required = new HashSet<>();
    for (Transaction transaction : unsynced.reversed()) {
      if (Collections.disjoint(required, transaction.provided)
          && random.nextDouble() < lossProbability) {
        transaction.moves.reversed().forEach(move -> move.inode.moveTo(move.source));
      } else {
        required.addAll(transaction.required);
      }
    }
    syncAll();
  }
}
