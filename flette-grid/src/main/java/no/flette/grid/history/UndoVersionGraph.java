package no.flette.grid.history;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.CheckpointEntry;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.LogRecord;
import no.flette.core.Segment;
import no.flette.grid.history.UndoPlan.Edit;
import no.flette.grid.history.UndoPlan.Predecessors;
import no.flette.grid.history.UndoPlan.Removal;

/**
 * Finds the versions that would be shown without one device's actions, by following the
 * predecessors of the records. Every record that is not undone counts as a colleague's.
 */
final class UndoVersionGraph {
  private final List<DeviceAction> actions;
  private final DotSet undoneDots;
  private final Map<Dot, DeviceAction> savesByDot = new HashMap<>();
  private final Map<FileId, Chain> lastChains = new HashMap<>();
  private final Map<FileId, Dot> lastWritesByNode = new HashMap<>();

  /** A choice in a conflict writes a record for each node, and only one of them is listed here. */
  private final Map<Dot, DeviceAction> replacersByVersion = new HashMap<>();

  /** For each version that colleagues have replaced, what those records replace besides. */
  private final Map<Dot, List<DotSet>> replacementsByVersion = new HashMap<>();

  private final Map<Dot, Set<Dot>> keepsByVersion = new HashMap<>();
  private final Set<Dot> overwrittenDots = new HashSet<>();
  private final Set<Dot> restoredDots = new HashSet<>();
  private final Set<Dot> deletedDots = new HashSet<>();
  private final Set<FileId> renamedNodes = new HashSet<>();

  /** The undone versions for which a colleague has removed another version of a conflict. */
  private final Set<Dot> chosenDots = new HashSet<>();

  /** {@code actions} have {@code undoneDots}, and are in causal order. */
  UndoVersionGraph(List<DeviceAction> actions, DotSet undoneDots) {
    this.actions = actions;
    this.undoneDots = undoneDots;
    for (DeviceAction action : actions) {
      lastChains.put(action.getNode(), action.chain());
      if (action.kind() != DeviceAction.Kind.KEEP) {
        lastWritesByNode.put(action.getNode(), action.dot());
      }
      if (action.sourcePath() != null) {
        renamedNodes.add(action.getNode());
      }
      if (action.isSave()) {
        savesByDot.put(action.dot(), action);
      }
      for (Dot dot : action.predecessors().listDots()) {
        replacersByVersion.merge(dot, action, (first, later) -> later.isSave() ? later : first);
      }
    }
  }

  void addBaseEntry(CheckpointEntry entry) {
    entry.state().live().forEach(record -> addKeep(record.dot(), record.change()));
  }

  /** Adds the records of any device. Adding a segment again does not change the result. */
  void addSegment(Segment segment) {
    for (int index = 0; index < segment.records().size(); index++) {
      Dot dot = segment.getDot(index);
      LogRecord record = segment.records().get(index);
      if (!undoneDots.containsDot(dot)) {
        addKeep(dot, record.change());
        addPredecessors(record, segment.context());
      }
    }
  }

  /** Returns {@code plan} with the edits and removals. */
  UndoPlan completePlan(UndoPlan plan) {
    Map<FileId, Edit> editsByNode = new LinkedHashMap<>();
    List<Removal> removals = new ArrayList<>();
    for (DeviceAction action : actions) {
      if (isUndoneEdit(action)) {
        editsByNode.put(
            action.getNode(),
            new Edit(
                action.dot(),
                lastChains.getOrDefault(action.getNode(), action.chain()),
                action.isDirectory(),
                findPredecessors(action)));
      } else if (!action.isSave()) {
        Predecessors predecessors = findPredecessors(action);
        if (!predecessors.getAllDots().isEmpty()) {
          removals.add(
              new Removal(action.chain(), predecessors, action.kind() != DeviceAction.Kind.REMOVE));
        }
      }
    }
    return new UndoPlan(
        undoneDots,
        DotSet.ofDots(chosenDots),
        DotSet.ofDots(overwrittenDots),
        DotSet.ofDots(deletedDots),
        List.copyOf(editsByNode.values()),
        removals,
        plan.moves(),
        plan.locations());
  }

  private void addKeep(Dot dot, Change change) {
    if (change instanceof Change.Keep keep && isRelevant(keep.version().dot())) {
      keepsByVersion.computeIfAbsent(keep.version().dot(), _ -> new HashSet<>()).add(dot);
    }
  }

  private void addPredecessors(LogRecord record, DotSet context) {
    if (record.predecessors().isEmpty()) {
      return;
    }
    if (record.change() instanceof Change.Keep keep
        && savesByDot.containsKey(keep.version().dot())) {
      chosenDots.add(keep.version().dot());
    }
    if (record.isDelete() && renamedNodes.contains(record.getNode())) {
      deletedDots.addAll(record.predecessors().listDots());
    }
    for (Dot dot : record.predecessors().listDots()) {
      if (!isRelevant(dot)) {
        continue;
      }
      if (record.change() instanceof Change.Save save && save.editCount() == 0) {
        DeviceAction replacer = replacersByVersion.get(dot);
        if (replacer != null && context.containsDot(replacer.dot())) {
          restoredDots.add(dot);
        }
        continue;
      }
      if (record.change() instanceof Change.Save) {
        overwrittenDots.add(dot);
      }
      DotSet replaced =
          (record.usesContext() ? context : DotSet.EMPTY)
              .computeUnion(record.extraContext())
              .computeDifference(record.survivors());
      replacementsByVersion.computeIfAbsent(dot, _ -> new ArrayList<>(1)).add(replaced);
    }
  }

  private boolean isRelevant(Dot version) {
    return replacersByVersion.containsKey(version) || savesByDot.containsKey(version);
  }

  private boolean isUndoneEdit(DeviceAction action) {
    if (!action.isSave() || replacersByVersion.containsKey(action.dot())) {
      return false;
    }
    // The SAVE of a renamed implied directory creates nothing.
    return action.isDirectory()
        ? action.kind() == DeviceAction.Kind.CREATE
        : !replacementsByVersion.containsKey(action.dot())
            || action.dot().equals(lastWritesByNode.get(action.getNode()));
  }

  /** A concurrent rename or choice keeps a version although a colleague has deleted it. */
  private boolean isSuperseded(Dot version) {
    List<DotSet> replacements = replacementsByVersion.get(version);
    return replacements != null
        && keepsByVersion.getOrDefault(version, Set.of()).stream()
            .allMatch(
                keep -> replacements.stream().anyMatch(replaced -> replaced.containsDot(keep)));
  }

  private Predecessors findPredecessors(DeviceAction last) {
    record Step(DeviceAction action, boolean isSuperseded) {}
    List<Dot> formerDots = new ArrayList<>();
    List<Dot> supersededDots = new ArrayList<>();
    Deque<Step> steps = new ArrayDeque<>(List.of(new Step(last, false)));
    // Each version has one replacer, so no step repeats.
    while (!steps.isEmpty()) {
      Step step = steps.pop();
      for (Dot dot : step.action().predecessors().listDots()) {
        DeviceAction replacer = replacersByVersion.get(dot);
        if (replacer == null || !replacer.dot().equals(step.action().dot())) {
          continue;
        }
        boolean isSuperseded = step.isSuperseded() || isSuperseded(dot);
        DeviceAction save = chosenDots.contains(dot) ? null : savesByDot.get(dot);
        if (save != null) {
          steps.push(new Step(save, isSuperseded));
        } else if (isSuperseded || (!last.isSave() && restoredDots.contains(dot))) {
          supersededDots.add(dot);
        } else {
          formerDots.add(dot);
        }
      }
    }
    return new Predecessors(DotSet.ofDots(formerDots), DotSet.ofDots(supersededDots));
  }
}
