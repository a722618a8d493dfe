package no.flette.grid.history;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import no.flette.core.CheckpointEntry;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.LiveRecord;
import no.flette.core.LogRecord;
import no.flette.core.Segment;
import no.flette.core.Version;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;

/** Reads what an undo needs from the grid. Each query fails unless its view is complete. */
public final class UndoQueries {
  /** The actions take about 400 bytes each, and are all in memory. */
  private static final int MAX_ACTION_COUNT = 500_000;

  private record Result<T>(T value, List<String> problems) {
    CompletableFuture<T> requireComplete() {
      return problems.isEmpty()
          ? CompletableFuture.completedFuture(value)
          : CompletableFuture.failedFuture(
              new IOException("nothing was undone: " + String.join("; ", problems)));
    }
  }

  /** A plan that still needs the records of all devices. */
  private record Draft(UndoPlan plan, UndoLinkReader links, UndoVersionGraph versions) {
    void addBaseEntry(CheckpointEntry entry) {
      links.addBaseEntry(entry);
      versions.addBaseEntry(entry);
    }

    void addSegment(CommittedSegment committed) {
      links.addSegment(committed);
      versions.addSegment(committed.segment());
    }

    UndoPlan completePlan() {
      return versions.completePlan(links.completePlan());
    }
  }

  private UndoQueries() {}

  /**
   * Plans the undo of the records of {@code device} with times from {@code sinceMillis} on.
   *
   * @param isSelected excludes further records, which then count as a colleague's
   */
  public static CompletableFuture<UndoPlan> readPlan(
      LogSearch search,
      Scheduler scheduler,
      String device,
      long sinceMillis,
      Predicate<Dot> isSelected) {
    return RetainedHistory.runQuery(
            search,
            new FileScope(""),
            history -> new ActionReader(history, device, sinceMillis, isSelected).readActions())
        .thenCompose(Result::requireComplete)
        .thenCompose(actions ->
            scheduler.offloadWork(Lane.BULK, () -> createDraft(actions, device, sinceMillis)))
        .thenCompose(draft -> completeDraft(search, scheduler, draft));
  }

  private static Draft createDraft(List<DeviceAction> actions, String device, long sinceMillis) {
    List<DeviceAction> sorted =
        actions.stream()
            .sorted(
                Comparator.comparingLong(DeviceAction::contextSize)
                    .thenComparing(DeviceAction::dot))
            .toList();
    UndoPlan plan = UndoPlanner.createPlan(sorted);
    return new Draft(
        plan,
        new UndoLinkReader(plan, device, sinceMillis),
        new UndoVersionGraph(sorted, plan.undoneDots()));
  }

  private static CompletableFuture<UndoPlan> completeDraft(
      LogSearch search, Scheduler scheduler, Draft draft) {
    if (draft.plan().undoneDots().isEmpty()) {
      return CompletableFuture.completedFuture(draft.plan());
    }
    return RetainedHistory.runQuery(
            search,
            new FileScope(""),
            history ->
                history
                    .readBaseEntries(draft::addBaseEntry)
                    .thenCompose(_ -> history.readSegments(draft::addSegment))
                    .thenApply(_ -> new Result<>(draft, history.listProblems())))
        .thenCompose(Result::requireComplete)
        .thenCompose(_ -> scheduler.offloadWork(Lane.BULK, draft::completePlan));
  }

  /** Returns the versions with {@code dots}, without those that have expired. */
  public static CompletableFuture<Map<Dot, Version>> readVersions(LogSearch search, DotSet dots) {
    return dots.isEmpty()
        ? CompletableFuture.completedFuture(Map.of())
        : RetainedHistory.runQuery(
                search,
                new FileScope(""),
                history -> new VersionReader(history, dots).readVersions())
            .thenCompose(Result::requireComplete);
  }

  private static final class ActionReader implements LogSearch.Visitor {
    private final RetainedHistory history;
    private final String device;
    private final long sinceMillis;
    private final Predicate<Dot> isSelected;
    private final List<DeviceAction> actions = new ArrayList<>();
    private long lastLegacyMillis = Long.MIN_VALUE;

    ActionReader(
        RetainedHistory history, String device, long sinceMillis, Predicate<Dot> isSelected) {
      this.history = history;
      this.isSelected = isSelected;
      this.device = device;
      this.sinceMillis = sinceMillis;
    }

    @Override
    public String getAuthor() {
      return device;
    }

    @Override
    public boolean needsSegment(DotSet dots) {
      return !history.isInBase(dots) && actions.size() <= MAX_ACTION_COUNT;
    }

    @Override
    public void onSegment(CommittedSegment committed) {
      Segment segment = committed.segment();
      long contextSize = segment.context().countDots();
      for (int index = 0; index < segment.records().size(); index++) {
        LogRecord record = segment.records().get(index);
        DeviceAction action = DeviceAction.ofRecord(segment.getDot(index), contextSize, record);
        if (action != null
            && isSelected.test(action.dot())
            && record.timeMillis() >= sinceMillis
            && committed.author().equals(device)) {
          actions.add(action);
          if (segment.isLegacy()) {
            lastLegacyMillis = Math.max(lastLegacyMillis, record.timeMillis());
          }
        }
      }
    }

    CompletableFuture<Result<List<DeviceAction>>> readActions() {
      return history.searchSegments(this).thenApply(_ -> new Result<>(actions, listProblems()));
    }

    private List<String> listProblems() {
      List<String> problems = new ArrayList<>(history.listProblems());
      if (sinceMillis < history.getBaseTimeMillis()) {
        problems.add(history.describeExpiry());
      }
      if (lastLegacyMillis != Long.MIN_VALUE) {
        problems.add(
            "an earlier release wrote the changes up to %s; choose a later time, or use 'flette restore --at'"
                .formatted(Instant.ofEpochMilli(lastLegacyMillis)));
      }
      if (actions.size() > MAX_ACTION_COUNT) {
        problems.add(
            "device '%s' made more than %d changes; choose a later time, or use 'flette restore --at'"
                .formatted(device, MAX_ACTION_COUNT));
      }
      return problems;
    }
  }

  private static final class VersionReader implements LogSearch.Visitor {
    private final RetainedHistory history;
    private final DotSet selectedDots;
    private final Map<Dot, Version> versions = new HashMap<>();

    VersionReader(RetainedHistory history, DotSet selectedDots) {
      this.history = history;
      this.selectedDots = selectedDots;
    }

    @Override
    public boolean needsSegment(DotSet dots) {
      return !history.isInBase(dots) && !dots.intersect(selectedDots).isEmpty();
    }

    @Override
    public void onSegment(CommittedSegment committed) {
      for (int index = 0; index < committed.segment().records().size(); index++) {
        addRecord(PathChange.ofRecord(committed, index).record());
      }
    }

    CompletableFuture<Result<Map<Dot, Version>>> readVersions() {
      return history
          .readBaseEntries(entry -> entry.state().live().forEach(this::addRecord))
          .thenCompose(_ -> history.searchSegments(this))
          .thenApply(_ -> new Result<>(versions, history.listProblems()));
    }

    private void addRecord(LiveRecord record) {
      Version version = record.findVersion();
      if (version != null && selectedDots.containsDot(version.dot())) {
        versions.put(version.dot(), version);
      }
    }
  }
}
