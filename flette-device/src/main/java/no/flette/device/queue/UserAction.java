package no.flette.device.queue;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import no.flette.core.Change;
import no.flette.core.NodeOperation;
import no.flette.core.ServerSet;
import no.flette.device.work.Generations;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/**
 * The operations of one capture.
 *
 * @param generation as in {@link Generations}
 * @param content the bytes of the action's SAVE of a file, of which it has at most one
 * @param dependencies earlier operations that must be acknowledged first
 */
public record UserAction(
    List<NodeOperation> operations,
    Lane lane,
    long generation,
    SavedContent content,
    List<Long> dependencies) {

  /** A larger action may be divided among segments at any operation. */
  private static final int MAX_ATOMIC_OPERATION_COUNT = 64;

  public static UserAction of(List<NodeOperation> operations, Lane lane, long generation) {
    return new UserAction(operations, lane, generation, SavedContent.NONE, List.of());
  }

  public UserAction withContent(@Nullable SavedContent value) {
    return value == null ? this : new UserAction(operations, lane, generation, value, dependencies);
  }

  public UserAction withDependencies(Collection<Long> sequences) {
    return new UserAction(operations, lane, generation, content, List.copyOf(sequences));
  }

  /** Returns the action for the units after {@code unit}, whose SAVE may be their new name. */
  UserAction awaitSave(List<NodeOperation> unit) {
    return unit.size() == operations.size()
        ? this
        : withDependencies(
            Stream.concat(
                    dependencies.stream(),
                    unit.stream().filter(Operations::isFileSave).map(NodeOperation::sequence))
                .toList());
  }

  /**
   * Returns the runs of operations that are each sealed in one segment. An operation cannot name a
   * dot of its own segment, and a KEEP belongs on the servers that hold its content.
   */
  List<List<NodeOperation>> splitIntoUnits() {
    List<List<NodeOperation>> units = new ArrayList<>();
    for (NodeOperation operation : operations) {
      if (units.isEmpty() || !canJoinUnit(units.getLast(), operation)) {
        units.add(new ArrayList<>(1));
      }
      units.getLast().add(operation);
    }
    return units;
  }

  private boolean canJoinUnit(List<NodeOperation> unit, NodeOperation operation) {
    ServerSet holders = getKeptHolders(operation);
    return operations.size() <= MAX_ATOMIC_OPERATION_COUNT
        && mayDelayEachOther(unit.getLast(), operation)
        && operation.listDependencies().stream()
            .allMatch(sequence -> sequence < unit.getFirst().sequence())
        && (holders.equals(ServerSet.EMPTY)
            || unit.stream()
                .map(UserAction::getKeptHolders)
                .allMatch(other -> other.equals(ServerSet.EMPTY) || other.equals(holders)));
  }

  /** A KEEP that waits for its version's upload must not delay the rest of a directory's rename. */
  private static boolean mayDelayEachOther(NodeOperation first, NodeOperation second) {
    return Stream.of(first, second).noneMatch(Operations::isGuardedKeep)
        || Stream.of(first, second)
            .allMatch(keep -> Operations.isGuardedKeep(keep) && keep.listDependencies().isEmpty());
  }

  private static ServerSet getKeptHolders(NodeOperation operation) {
    return operation.change() instanceof Change.Keep keep
            && Operations.findContent(operation) != null
        ? keep.version().holders()
        : ServerSet.EMPTY;
  }
}
