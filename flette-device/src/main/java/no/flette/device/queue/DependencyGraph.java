package no.flette.device.queue;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.FileId;
import no.flette.core.NodeOperation;
import no.flette.core.PathKeys;
import no.flette.device.filter.PathFilter;
import org.jspecify.annotations.Nullable;

/**
 * Decides which units must be acknowledged before another is sealed. It knows nothing about
 * transfers. Every edge points to an earlier unit, so there is no cycle.
 */
final class DependencyGraph {
  /** Something that an operation changes, and that later operations may depend on. */
  sealed interface Key {}

  /** A node's operations are published in order. */
  private record NodeKey(FileId node) implements Key {}

  /**
   * A path that was vacated or got other permissions. A new entry at or below it would otherwise
   * conflict with the former one, or be readable for a moment.
   */
  private record PathKey(String path) implements Key {}

  /** The same by parent and name, which a later rename of an ancestor does not change. */
  private record NameKey(@Nullable FileId parent, String name) implements Key {}

  /** What a directory's delete waits for: the deletes and collections below it. */
  private record DescendantsKey(FileId directory) implements Key {}

  /** The same for the renames out of it, whose source is known only by its path. */
  private record DeparturesKey(String directory) implements Key {}

  /**
   * An ignore rule that follows a rename would uncover other devices' files if it arrived first.
   */
  private record DirectoryMovesKey() implements Key {}

  private final Map<Key, Set<Unit>> unitsByKey = new HashMap<>();
  private final LongFunction<@Nullable Unit> findUnit;

  /** While this is 0, an import needs no lookup for its ancestors. */
  private int pathKeyCount;

  /** {@code findUnit} returns the unit of an operation that is not acknowledged. */
  DependencyGraph(LongFunction<@Nullable Unit> findUnit) {
    this.findUnit = findUnit;
  }

  /** Adds {@code unit}, which follows all others, and sets its prerequisites. */
  void addUnit(Unit unit) {
    Set<Unit> prerequisites = new LinkedHashSet<>();
    Set<Key> awaitedKeys = new LinkedHashSet<>();
    Set<Key> changedKeys = new LinkedHashSet<>();
    for (QueueEntry entry : unit.entries) {
      addAwaitedKeys(entry, awaitedKeys);
      addChangedKeys(entry, changedKeys);
      addUnitsOf(entry.getOperation().listDependencies(), prerequisites);
      addUnitsOf(entry.getRow().dependencies(), prerequisites);
    }
    for (Key key : changedKeys) {
      if (key instanceof PathKey || key instanceof NameKey) {
        awaitedKeys.add(key);
      }
    }
    for (Key key : awaitedKeys) {
      Set<Unit> units = unitsByKey.get(key);
      if (units != null) {
        prerequisites.addAll(units);
        if (changedKeys.contains(key)) {
          units.clear(); // The new unit stands for them, which keeps the edge count linear.
        }
      }
    }
    prerequisites.removeIf(other -> other.sequence >= unit.sequence);
    prerequisites.forEach(other -> other.addDependent(unit));
    unit.prerequisites = List.copyOf(prerequisites);
    unit.prerequisiteCount = prerequisites.size();
    unit.keys = List.copyOf(changedKeys);
    for (Key key : unit.keys) {
      unitsByKey.computeIfAbsent(key, _ -> LinkedHashSet.newLinkedHashSet(1)).add(unit);
      pathKeyCount += key instanceof PathKey ? 1 : 0;
    }
  }

  /** Removes {@code unit}, and returns the units whose last prerequisite it was. */
  List<Unit> removeUnit(Unit unit) {
    for (Key key : unit.keys) {
      unitsByKey.computeIfPresent(
          key, (_, units) -> units.remove(unit) && units.isEmpty() ? null : units);
      pathKeyCount -= key instanceof PathKey ? 1 : 0;
    }
    List<Unit> released = new ArrayList<>(0);
    for (Unit dependent : unit.dependents) {
      if (--dependent.prerequisiteCount == 0) {
        dependent.prerequisites = List.of();
        released.add(dependent);
      }
    }
    return released;
  }

  private void addUnitsOf(Collection<Long> sequences, Set<Unit> units) {
    for (long sequence : sequences) {
      Unit unit = findUnit.apply(sequence);
      if (unit != null) {
        units.add(unit);
      }
    }
  }

  private void addAwaitedKeys(QueueEntry entry, Set<Key> keys) {
    NodeOperation operation = entry.getOperation();
    keys.add(new NodeKey(operation.getNode()));
    if (operation.change() instanceof Change.Remove) {
      Collections.addAll(
          keys, new DescendantsKey(operation.getNode()), new DeparturesKey(entry.getPath()));
    }
    if (Operations.findItem(operation) == null || Operations.isGuardedKeep(operation)) {
      return;
    }
    if (entry.getPath().equals(PathFilter.IGNORE_FILE_PATH)) {
      keys.add(new DirectoryMovesKey());
    }
    String path = entry.getPath();
    for (Chain chain = operation.chain();
        chain != null && pathKeyCount > 0;
        chain = chain.parent()) {
      Collections.addAll(
          keys, new PathKey(path), new NameKey(chain.getParentNode(), chain.link().name()));
      if (Operations.isDirectoryMove(operation)) {
        // The new parent may have been a descendant, and the tree would have a cycle.
        keys.add(new NodeKey(chain.getNode()));
      }
      path = PathKeys.getParent(path);
    }
  }

  private static void addChangedKeys(QueueEntry entry, Set<Key> keys) {
    NodeOperation operation = entry.getOperation();
    Chain chain = operation.chain();
    String sourcePath = operation.sourcePath();
    keys.add(new NodeKey(operation.getNode()));
    if (operation.change() instanceof Change.Remove
        || operation.change().equals(Change.Attribute.CHMOD)) {
      Collections.addAll(
          keys,
          new PathKey(entry.getPath()),
          new NameKey(chain.getParentNode(), chain.link().name()));
    } else if (sourcePath != null && !Operations.isGuardedKeep(operation)) {
      Collections.addAll(
          keys, new PathKey(sourcePath), new DeparturesKey(PathKeys.getParent(sourcePath)));
    }
    if (Operations.isDirectoryMove(operation)) {
      keys.add(new DirectoryMovesKey());
      // A later save below it would otherwise appear at the old path, which others may read.
      keys.add(new NameKey(chain.getParentNode(), chain.link().name()));
    }
    if (operation.change() instanceof Change.Remove && chain.parent() != null) {
      keys.add(new DescendantsKey(chain.parent().getNode()));
    } else if (operation.change() instanceof Change.Collect) {
      for (Chain ancestor = chain.parent(); ancestor != null; ancestor = ancestor.parent()) {
        keys.add(new DescendantsKey(ancestor.getNode()));
      }
    }
  }
}
