package no.flette.device.queue;

import static no.flette.core.SmallLists.hasMatch;
import static no.flette.core.SmallLists.mapList;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import no.flette.core.FileId;
import no.flette.core.RecordId;
import no.flette.device.work.FolderContext;
import org.jspecify.annotations.Nullable;

/**
 * Delays the rename of a directory until the KEEPs of its descendants are sealed. Until then, a
 * concurrent delete of the directory would make them vanish for a while. The order affects no final
 * state, so the delay is limited.
 */
final class GuardedKeeps {
  private static final Duration MAX_DELAY = Duration.ofSeconds(10);

  private final FolderContext context;
  private final Map<FileId, NavigableSet<Long>> sequencesByDirectory = new HashMap<>();

  GuardedKeeps(FolderContext context) {
    this.context = context;
  }

  void addEntry(QueueEntry entry) {
    entry.guardNodes = mapList(Operations.getGuard(entry.getOperation()), RecordId::node);
    entry.guardNodes.forEach(node ->
        sequencesByDirectory.computeIfAbsent(node, _ -> new TreeSet<>()).add(entry.getSequence()));
  }

  /** Returns the directories of which {@code entry} was the oldest unsealed KEEP. */
  List<FileId> removeEntry(QueueEntry entry) {
    List<FileId> directories = new ArrayList<>(0);
    for (FileId node : entry.guardNodes) {
      NavigableSet<Long> sequences = sequencesByDirectory.get(node);
      if (sequences != null
          && sequences.remove(entry.getSequence())
          && sequences.lower(entry.getSequence()) == null) {
        directories.add(node);
        sequencesByDirectory.remove(node, Set.of());
      }
    }
    return directories;
  }

  /** Returns how long {@code unit} may still wait for earlier KEEPs; null if it does not wait. */
  @Nullable Duration findRemainingWait(Unit unit) {
    if (sequencesByDirectory.isEmpty() || !hasMatch(unit.entries, this::hasEarlierKeep)) {
      return null;
    }
    long startNanos =
        Objects.requireNonNullElse(unit.guardWaitStartNanos, context.getMonotonicNanos());
    unit.guardWaitStartNanos = startNanos;
    Duration remaining = MAX_DELAY.minus(context.getElapsed(startNanos));
    return remaining.isPositive() ? remaining : null;
  }

  private boolean hasEarlierKeep(QueueEntry entry) {
    NavigableSet<Long> sequences = sequencesByDirectory.get(entry.getNode());
    return sequences != null
        && sequences.first() < entry.getSequence()
        && Operations.isDirectoryMove(entry.getOperation());
  }
}
