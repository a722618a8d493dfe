package no.flette.testkit.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** One user's actions that change no content, and so are no {@link Write} of the history. */
final class EntryActions {
  enum Kind {
    /** Creates a directory, or changes an entry in it. */
    USE_DIRECTORY,

    /** Has the new path of a directory. */
    RENAME_DIRECTORY,
    /** The same, if the device has lost its index before the rename was acknowledged. */
    FORGET_RENAME,
    TOUCH_FILE
  }

  private record Action(Kind kind, String path, long sequence) {}

  private final List<Action> actions = new ArrayList<>();

  /** When the last wait was called that has covered each action. */
  private final Map<Action, Long> waitSequencesByAction = new HashMap<>();

  void addAction(Kind kind, String path, long sequence) {
    actions.add(new Action(kind, path, sequence));
  }

  void addActions(EntryActions other) {
    actions.addAll(other.actions);
  }

  /** Records that the wait with {@code callSequence} has completed without a blocked path. */
  void acknowledgeActions(long callSequence, Predicate<String> mayBeIgnored) {
    actions.stream()
        .filter(action -> action.sequence < callSequence && !mayBeIgnored.test(action.path))
        .forEach(action -> waitSequencesByAction.merge(action, callSequence, Math::max));
  }

  /** Returns the actions that no wait after {@code indexResetSequence} has covered. */
  EntryActions selectQueuedActions(long indexResetSequence) {
    EntryActions selected = new EntryActions();
    actions.stream()
        .filter(action -> waitSequencesByAction.getOrDefault(action, 0L) <= indexResetSequence)
        .forEach(selected.actions::add);
    return selected;
  }

  /** Returns the new paths of the renamed directories that no wait has covered. */
  List<String> listUnacknowledgedRenames() {
    return actions.stream()
        .filter(action -> action.kind == Kind.RENAME_DIRECTORY)
        .filter(action -> !waitSequencesByAction.containsKey(action))
        .map(Action::path)
        .toList();
  }

  boolean hasAction(Kind kind, Predicate<String> isMatchingPath) {
    return actions.stream()
        .anyMatch(action -> action.kind == kind && isMatchingPath.test(action.path));
  }
}
