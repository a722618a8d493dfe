package no.flette.grid.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.core.Change;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.LiveRecord;
import no.flette.core.LogRecord;
import org.jspecify.annotations.Nullable;

/** The retained records of some nodes in log formats 1 and 2, and the files that succeeded them. */
public final class LegacyHistory {
  /** What a rename preserves. */
  private record FileKey(Hash contentHash, long modifiedNanos) {
    static FileKey of(Item.File file) {
      return new FileKey(file.content().hash(), file.modifiedNanos());
    }
  }

  /** A record that has replaced the dots {@code replaced} at the home path of a selected node. */
  private record Replacement(PathChange change, DotSet replaced) {}

  private final Set<String> homePaths = new TreeSet<>();
  private final Map<Dot, LiveRecord> savesByDot = new HashMap<>();
  private final Map<String, List<Replacement>> replacementsByHome = new HashMap<>();
  private final Map<FileId, Set<FileId>> successorsByNode = new HashMap<>();

  private LegacyHistory(List<FileId> nodes) {
    nodes.forEach(node -> homePaths.add(node.homePath()));
  }

  /** Reads what the reachable servers have about {@code nodes}, which must not be empty. */
  public static CompletableFuture<LegacyHistory> readHistory(LogSearch search, List<FileId> nodes) {
    FileScope scope = new FileScope(nodes.getFirst().homePath());
    nodes.forEach(node -> scope.addSearchRoot(node.homePath()));
    return RetainedHistory.runQuery(search, scope, log -> new LegacyHistory(nodes).readHomes(log))
        .thenCompose(history -> history.readSuccessors(search));
  }

  public @Nullable LiveRecord findSave(Dot dot) {
    return savesByDot.get(dot);
  }

  /**
   * Returns the files that were renamed over {@code node}, and those that its deleter has saved
   * with its content and modification time. These formats record no other trace of a new extension.
   */
  public Set<FileId> listSuccessors(FileId node) {
    return successorsByNode.getOrDefault(node, Set.of());
  }

  private CompletableFuture<LegacyHistory> readHomes(RetainedHistory log) {
    return log.readBaseEntries(entry -> entry.state().live().forEach(this::addSave))
        .thenCompose(_ -> log.readSegments(this::addSegment))
        .thenApply(_ -> this);
  }

  private void addSave(LiveRecord record) {
    if (record.change() instanceof Change.Save && homePaths.contains(record.getNode().homePath())) {
      savesByDot.put(record.dot(), record);
    }
  }

  private void addSegment(CommittedSegment committed) {
    List<LogRecord> records = committed.segment().records();
    for (int index = 0; index < records.size(); index++) {
      LogRecord record = records.get(index);
      if (isOldRecord(record) && homePaths.contains(record.getHomePath())) {
        PathChange change = PathChange.ofRecord(committed, index);
        DotSet context = committed.segment().context().computeUnion(record.extraContext());
        addSave(change.record());
        replacementsByHome
            .computeIfAbsent(record.getHomePath(), _ -> new ArrayList<>())
            .add(new Replacement(change, context.computeDifference(record.survivors())));
      }
    }
  }

  private CompletableFuture<LegacyHistory> readSuccessors(LogSearch search) {
    Map<FileKey, List<FileId>> deletedNodesByKey = new HashMap<>();
    Set<String> deleters = new TreeSet<>();
    for (LiveRecord save : savesByDot.values()) {
      FileId node = save.getNode();
      for (Replacement next : replacementsByHome.getOrDefault(node.homePath(), List.of())) {
        if (next.replaced.containsDot(save.dot())
            && ((Change.Save) save.change()).item() instanceof Item.File file) {
          if (next.change.isDelete()) {
            deleters.add(next.change.record().author());
            deletedNodesByKey.computeIfAbsent(FileKey.of(file), _ -> new ArrayList<>()).add(node);
          } else {
            addSuccessor(node, next.change);
          }
        }
      }
    }
    Consumer<PathChange> matchSave =
        change -> {
          if (change.findItem() instanceof Item.File file) {
            deletedNodesByKey
                .getOrDefault(FileKey.of(file), List.of())
                .forEach(node -> addSuccessor(node, change));
          }
        };
    CompletableFuture<List<String>> done = CompletableFuture.completedFuture(List.of());
    for (String deleter : deleters) {
      done =
          done.thenCompose(_ -> search.searchSegments("", new AuthorVisitor(deleter, matchSave)));
    }
    return done.thenApply(_ -> this);
  }

  /** Returns whether {@code record} is a save or a delete in log format 1 or 2. */
  private static boolean isOldRecord(LogRecord record) {
    return record.change() instanceof Change.Save save
        ? save.lineage() != null
        : record.change() instanceof Change.Remove && record.predecessors().isEmpty();
  }

  private void addSuccessor(FileId node, PathChange change) {
    if (!change.getNode().equals(node) && change.findItem() instanceof Item.File) {
      successorsByNode.computeIfAbsent(node, _ -> new TreeSet<>()).add(change.getNode());
    }
  }

  private record AuthorVisitor(String author, Consumer<PathChange> consumer)
      implements LogSearch.Visitor {
    @Override
    public String getAuthor() {
      return author;
    }

    @Override
    public boolean needsSegment(DotSet dots) {
      return true;
    }

    @Override
    public void onSegment(CommittedSegment committed) {
      if (committed.author().equals(author)) {
        for (int index = 0; index < committed.segment().records().size(); index++) {
          if (isOldRecord(committed.segment().records().get(index))) {
            consumer.accept(PathChange.ofRecord(committed, index));
          }
        }
      }
    }
  }
}
