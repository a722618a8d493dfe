package no.flette.grid.milestone;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import no.flette.core.CheckpointEntry;
import no.flette.core.LiveRecord;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.grid.checkpoint.CheckpointReader;
import no.flette.grid.format.FormatException;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.proto.MilestoneLabel;
import no.flette.platform.Futures;

/** Reads a subtree of a milestone in batches. It reads only the pages whose spans can have it. */
public final class MilestoneReader {
  private static final int BATCH_PAGE_COUNT = 8;
  private static final Comparator<String> INDEX_ORDER = PathKeys::compareInIndexOrder;

  /**
   * Selects the paths at or below {@code root}, and {@code extraPaths}.
   *
   * @param afterPath only the paths that follow it in index order are read; empty for all
   */
  public record Query(String root, List<String> extraPaths, String afterPath) {
    public static Query ofSubtree(String root) {
      return new Query(root, List.of(), "");
    }

    public static Query ofSubtreeAndAncestors(String root) {
      return new Query(root, PathKeys.listAncestors(root), "");
    }

    private boolean containsPath(String path) {
      return (PathKeys.isWithin(path, root) || extraPaths.contains(path))
          && INDEX_ORDER.compare(path, afterPath) > 0;
    }

    /** In index order, the descendants of "a" are between "a/" and the children of "a0". */
    private boolean overlapsSpan(MilestoneLabel.PageSpan span) {
      return INDEX_ORDER.compare(span.getLastPath(), afterPath) > 0
          && (root.isEmpty()
              || overlapsRange(span, root, root)
              || overlapsRange(span, root + "/", root + "0/")
              || extraPaths.stream().anyMatch(path -> overlapsRange(span, path, path)));
    }

    private static boolean overlapsRange(MilestoneLabel.PageSpan span, String first, String last) {
      return INDEX_ORDER.compare(span.getFirstPath(), last) <= 0
          && INDEX_ORDER.compare(first, span.getLastPath()) <= 0;
    }
  }

  private final List<MilestoneLabel.PageSpan> spans;
  private final Query query;
  private final String milestonePath;
  private final IntFunction<CompletableFuture<List<CheckpointEntry>>> readPage;
  private final Queue<Integer> pageIndexes;
  private Consumer<String> ignoredPathListener = _ -> {};
  private final NavigableMap<String, List<Version>> bufferedVersions = new TreeMap<>(INDEX_ORDER);

  public MilestoneReader(
      MilestoneLabel label,
      Query query,
      IntFunction<CompletableFuture<List<CheckpointEntry>>> readPage) {
    this.spans = label.getSpansList();
    this.query = query;
    this.milestonePath = label.getPath();
    this.readPage = readPage;
    this.pageIndexes =
        IntStream.range(0, spans.size())
            .filter(index -> query.overlapsSpan(spans.get(index)))
            .boxed()
            .sorted(Comparator.comparing(index -> spans.get(index).getFirstPath(), INDEX_ORDER))
            .collect(Collectors.toCollection(ArrayDeque::new));
  }

  static MilestoneReader openOnGrid(MilestoneContext context, StoredMilestone stored, Query query) {
    CheckpointReader reader =
        new CheckpointReader(context.getScheduler(), context.transfer(), stored.parsed());
    return new MilestoneReader(
        stored.label(),
        query,
        index ->
            ServerPool.READ_RETRY_POLICY
                .runOperation(
                    context.getScheduler(),
                    () -> reader.readPage(index),
                    error -> !(error instanceof FormatException))
                .thenApply(CheckpointReader.Page::entries));
  }

  /**
   * Returns the versions of the next paths, in index order. The result is empty only at the end.
   */
  public CompletableFuture<NavigableMap<String, List<Version>>> readBatch() {
    List<CompletableFuture<List<CheckpointEntry>>> reads = new ArrayList<>();
    while (reads.size() < BATCH_PAGE_COUNT && !pageIndexes.isEmpty()) {
      reads.add(readPage.apply(pageIndexes.remove()));
    }
    return Futures.collectResults(reads)
        .thenCompose(pages -> {
          pages.stream()
              .flatMap(List::stream)
              .filter(entry -> query.containsPath(entry.path()))
              .forEach(this::addEntry);
          // An unread page may have further versions of any path from its first.
          NavigableMap<String, List<Version>> complete =
              pageIndexes.isEmpty()
                  ? bufferedVersions
                  : bufferedVersions.headMap(
                      spans.get(pageIndexes.element()).getFirstPath(), false);
          NavigableMap<String, List<Version>> batch = new TreeMap<>(complete);
          complete.clear();
          return batch.isEmpty() && !pageIndexes.isEmpty() ? readBatch() : completedFuture(batch);
        });
  }

  /** Sets what receives the paths that existed but were ignored. No batch has them. */
  public void setIgnoredPathListener(Consumer<String> listener) {
    ignoredPathListener = listener;
  }

  /** Returns the root of the milestone, which records no directory above that. */
  public String getMilestonePath() {
    return milestonePath;
  }

  public boolean hasUnreadPages() {
    return !pageIndexes.isEmpty();
  }

  private void addEntry(CheckpointEntry entry) {
    if (entry.state().live().isEmpty()) {
      ignoredPathListener.accept(entry.path());
    }
    for (LiveRecord record : entry.state().live()) {
      Version version = record.findVersion();
      if (version != null) {
        bufferedVersions.computeIfAbsent(entry.path(), _ -> new ArrayList<>(1)).add(version);
      }
    }
  }
}
