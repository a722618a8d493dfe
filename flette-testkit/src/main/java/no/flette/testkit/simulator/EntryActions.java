package no.flette.testkit.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** One user's actions that change no content, and so are no {@link Write} of the history. */
final class EntryActions {
  enum Kind {
    /** Creates a directory, or changes an entry in it. */
    USE_DIRECTORY,

    /** Has the new path of a directory. */
    RENAME_DIRECTORY,
    TOUCH_FILE
  }

  private record Action(Kind kind, String path, long sequence) {}

  private final List<Action> actions = new ArrayList<>();

  void addAction(Kind kind, String path, long sequence) {
    actions.add(new Action(kind, path, sequence));
  }

  void addActions(EntryActions other) {
    actions.addAll(other.actions);
  }

  EntryActions selectActionsAfter(long sequence) {
    EntryActions selected = new EntryActions();
    actions.stream().filter(action -> action.sequence > sequence).forEach(selected.actions::add);
    return selected;
  }

  boolean hasAction(Kind kind, Predicate<String> isMatchingPath) {
    return actions.stream()
        .anyMatch(action -> action.kind == kind && isMatchingPath.test(action.path));
  }
}
