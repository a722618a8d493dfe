package no.flette.testkit.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The full ancestry of all writes, derived only from what each user saw on disk.
 *
 * <p>An edge is certain if the promises require the replacement, and possible if they only allow
 * it. The history has no dots, vectors or merge rule, and shares no code with the product.
 */
final class History {
  /** A server told {@code machine} that it has written off all 10 holders of an earlier commit. */
  record Omission(String machine, long sequence, long publishedSequence) {}

  final List<Omission> omissions = new ArrayList<>();
  final RenameGraph renames = new RenameGraph();

  private final List<Write> writes = new ArrayList<>();
  private final Map<String, List<Write>> writesByPath = new TreeMap<>();
  private final LongSupplier getNanos;
  private long nextSequence = 1;

  History(LongSupplier getNanos) {
    this.getNanos = getNanos;
  }

  /** Returns a logical time that is later than all earlier writes and acknowledgements. */
  long advanceSequence() {
    return nextSequence++;
  }

  List<Write> getWrites() {
    return Collections.unmodifiableList(writes);
  }

  List<Write> getWrites(String path) {
    return writesByPath.getOrDefault(path, List.of());
  }

  /** Returns the writes that a file with the path and content of {@code key} may show. */
  List<Write> findVersions(VersionKey key) {
    return writes.stream()
        .filter(w -> w.contentId == key.contentId() && renames.canAppearAt(w, key.path()))
        .toList();
  }

  /** Records that {@code delete} and {@code target} are the two halves of {@code rename}. */
  void pairWrites(RenameGraph.Rename rename, Write delete, Write target) {
    delete.pairedWrite = target;
    target.rename = rename;
    for (Write source : writes) {
      if (source.possibleChildren.contains(delete)) {
        source.renameTargets.add(target);
        target.renameSources.add(source);
      }
    }
  }

  /** Marks the unacknowledged renames of {@code machine} that are related to {@code path}. */
  void markRenamesAmbiguous(String machine, String path) {
    for (Write write : listUnacknowledged(machine)) {
      RenameGraph.Rename rename = write.rename;
      if (rename != null
          && (path.isEmpty()
              || Oracle.areRelated(path, rename.source)
              || Oracle.areRelated(path, rename.target))) {
        rename.isAmbiguous = true;
      }
    }
  }

  /**
   * Records that the queued deletes and replaced saves of {@code machine} move with a directory.
   * Call before adding the rename's own writes, which stand for the files that are present.
   */
  void moveQueuedWrites(String machine, String source, String target) {
    for (Write write : listUnacknowledged(machine)) {
      if (write.isDelete()
          || write.possibleChildren.stream()
              .anyMatch(later -> later.pairedWrite == null && later.machine.equals(machine))) {
        write.queuedPaths.addAll(
            write.queuedPaths.stream()
                .filter(path -> path.startsWith(source + "/"))
                .map(path -> target + path.substring(source.length()))
                .toList());
      }
    }
  }

  /** A delete and a later save at its path can be published as one edit. */
  boolean mayBecomeEdit(Write delete) {
    return getWrites(delete.path).stream()
        .anyMatch(save ->
            !save.isDelete()
                && save.sequence > delete.sequence
                && (delete.isRepeatable
                    || (save.machine.equals(delete.machine)
                        && save.sequence < delete.acknowledgedSequence)));
  }

  /** Records a write whose user saw {@code seen}. An edge is certain if its key is unambiguous. */
  Write addWrite(String machine, VersionKey key, Collection<VersionKey> seen) {
    Write write =
        new Write(advanceSequence(), getNanos.getAsLong(), machine, key.path(), key.contentId());
    write.replacesFile = !seen.isEmpty();
    for (VersionKey seenKey : seen) {
      addPossibleParents(write, seenKey);
      List<Write> candidates = findVersions(seenKey);
      write.replacesDuplicates |=
          candidates.stream().map(version -> version.machine).distinct().count() > 1;
      if (candidates.size() == 1) {
        write.certainParents.add(candidates.getFirst());
      }
    }
    writes.add(write);
    writesByPath.computeIfAbsent(key.path(), _ -> new ArrayList<>()).add(write);
    return write;
  }

  void addPossibleParents(Write write, VersionKey seen) {
    for (Write parent : findVersions(seen)) {
      if (parent.sequence < write.sequence) {
        parent.possibleChildren.add(write);
      }
    }
  }

  /**
   * The delete of {@code version} also removes the rename of its file. If a concurrent edit keeps
   * the file at {@code oldPath}, a device moves its copy back there before it replaces the content.
   */
  void allowRevertedName(Write version, String oldPath) {
    Set<Write> ancestors =
        RenameGraph.computeClosure(
            version,
            write -> Stream.concat(write.certainParents.stream(), write.renameSources.stream()));
    if (version.possibleChildren.stream().anyMatch(Write::isDelete)
        && getWrites(oldPath).stream()
            .anyMatch(edit ->
                !edit.isDelete()
                    && !ancestors.contains(edit)
                    && ancestors.stream().anyMatch(edit::hasCertainAncestor))) {
      version.earlyPaths.add(oldPath);
    }
  }

  /** Removes a write that had no effect or that another write stands for. */
  void removeWrite(Write write) {
    writes.remove(write);
    getWrites(write.path).remove(write);
    writes.forEach(other -> other.possibleChildren.remove(write));
  }

  List<Write> listUnacknowledged(String machine) {
    return writes.stream().filter(w -> w.machine.equals(machine) && !w.isAcknowledged()).toList();
  }

  /** Acknowledges the matching writes of {@code machine}, and returns how many there were. */
  int acknowledgeOperations(String machine, Predicate<Write> isCovered) {
    List<Write> covered =
        listUnacknowledged(machine).stream().filter(w -> !w.isOptional).filter(isCovered).toList();
    covered.forEach(write -> write.acknowledgedSequence = advanceSequence());
    return covered.size();
  }

  /**
   * Records that the device lacks the index entry that {@code write} was based on. It then cannot
   * know what was replaced or deleted, nor whether the content is already published. A file with
   * the path and content of an older version is indistinguishable from a stale copy of it.
   */
  void forgetBase(Write write) {
    write.certainParents.clear();
    if (write.isOptional || write.isDelete() || findVersions(write.getKey()).size() > 1) {
      markOptional(write);
    }
    write.isRepeatable = true;
  }

  /** Returns whether a write may have replaced {@code version} at least {@code retention} ago. */
  boolean mayBeCollected(Write version, Duration retention) {
    return version.possibleChildren.stream()
        .anyMatch(child -> getNanos.getAsLong() - child.timeNanos >= retention.toNanos());
  }

  /** The saves that {@code write} overwrote before any acknowledgement can vanish with it. */
  void markOptional(Write write) {
    write.isOptional = true;
    for (Write earlier : writes) {
      if (earlier.machine.equals(write.machine)
          && !earlier.isAcknowledged()
          && earlier.possibleChildren.contains(write)) {
        markOptional(earlier);
      }
    }
  }
}
