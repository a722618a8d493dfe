package no.flette.grid.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import no.flette.core.CheckpointEntry;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;
import no.flette.grid.backup.BackupCatalog.Base;
import no.flette.grid.backup.BackupCatalog.Block;
import no.flette.grid.backup.BackupCatalog.Run;
import no.flette.grid.format.FactoredSegment;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.history.LogSearch;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Errors;
import no.flette.platform.Futures;
import no.flette.platform.Scheduler;

/** The part of a backup that has the tree of one time: the bases before it, and one run's log. */
public final class BackupSearch implements LogSearch {
  private final Scheduler scheduler;
  private final BackupCatalog catalog;
  private final HistoryReader reader;
  private final Run run;
  private final long timeMillis;
  private final Set<Base> unreadableBases = new HashSet<>();
  private final Set<Base> checkedBases = new HashSet<>();
  private List<Base> bases;
  private DotSet unreadDots = DotSet.EMPTY;

  private BackupSearch(Scheduler scheduler, BackupCatalog catalog, Run run, long timeMillis) {
    this.scheduler = scheduler;
    this.catalog = catalog;
    this.reader = new BackupChunks(scheduler, catalog).createReader();
    this.run = run;
    this.timeMillis = timeMillis;
    this.bases = selectBases(catalog, run, timeMillis, unreadableBases);
  }

  /**
   * Selects the first run at or after {@code timeMillis} whose log has no gap, or the last one for
   * a time after all runs. Fails if changes before that time may be missing, unless {@code
   * allowsPartialView}.
   */
  public static BackupSearch selectHistory(
      Scheduler scheduler, BackupCatalog catalog, long timeMillis, boolean allowsPartialView)
      throws IOException {
    DotSet logDots = catalog.collectLogDots();
    List<Run> runs =
        catalog.runs.stream().filter(run -> allowsPartialView || !run.isPartial()).toList();
    if (runs.isEmpty()) {
      throw new IOException(
          "the backup of folder '%s' has no complete run".formatted(catalog.getFolderName()));
    }
    boolean followsAllRuns = catalog.runs.stream().allMatch(run -> run.timeMillis() < timeMillis);
    for (Run run : runs) {
      if ((run.timeMillis() >= timeMillis || (followsAllRuns && run.equals(runs.getLast())))
          && !run.isPartial()
          && BackupCatalog.collectBaseDots(selectBases(catalog, run, timeMillis, Set.of()))
              .computeUnion(logDots)
              .containsAll(run.vector())) {
        return new BackupSearch(scheduler, catalog, run, timeMillis);
      }
    }
    if (!allowsPartialView) {
      throw new IOException(describeGap(catalog, runs, timeMillis));
    }
    return new BackupSearch(scheduler, catalog, runs.getLast(), timeMillis);
  }

  /** Returns the time up to which the selected run has copied the acknowledged changes. */
  public long getEndMillis() {
    return run.timeMillis();
  }

  /** Returns the changes of the selected run that no search has failed to read. */
  public DotSet getReadDots() {
    return run.vector().computeDifference(unreadDots);
  }

  @Override
  public <T> CompletableFuture<T> runWithRetries(
      Supplier<CompletableFuture<T>> query, Predicate<T> isPartial) {
    return query.get();
  }

  @Override
  public CompletableFuture<Long> getClockOffsetMillis() {
    return completedFuture(0L);
  }

  @Override
  public CompletableFuture<List<ParsedCheckpoint>> listBases() {
    List<Base> selected = bases;
    List<Base> unchecked = selected.stream().filter(checkedBases::add).toList();
    return AsyncLoop.runForEach(scheduler, unchecked, 1, this::checkBase)
        .thenCompose(_ -> {
          bases = selectBases(catalog, run, timeMillis, unreadableBases);
          return bases.equals(selected)
              ? Futures.collectResults(selected.stream().map(reader::readHeader).toList())
              : listBases();
        });
  }

  /**
   * Excludes {@code base} if its header is unreadable, or if a page is and the rest of the backup
   * has all its changes. A scan reports what is then missing.
   */
  private CompletableFuture<Void> checkBase(Base base) {
    return Futures.recoverFromFailure(
        reader
            .readHeader(base)
            .thenCompose(header -> {
              if (hidesEarlierRun(base, header)) {
                unreadableBases.add(base);
              } else if (isRedundant(base)) {
                return AsyncLoop.runForEach(
                    scheduler,
                    IntStream.range(0, header.entryPages().size()).boxed().toList(),
                    1,
                    index -> reader.readPage(header, index).thenAccept(_ -> {}));
              }
              return completedFuture(null);
            }),
        _ -> unreadableBases.add(base));
  }

  private boolean isRedundant(Base base) {
    Set<Base> excluded = new HashSet<>(unreadableBases);
    excluded.add(base);
    return BackupCatalog.collectBaseDots(selectBases(catalog, run, timeMillis, excluded))
        .computeUnion(catalog.collectLogDots())
        .containsAll(base.vector());
  }

  /** A base whose pages the grid did not serve must not replace what a complete run has copied. */
  private boolean hidesEarlierRun(Base base, ParsedCheckpoint header) {
    return !base.isComplete()
        && !header.entryPages().stream().allMatch(catalog::hasChunks)
        && catalog.runs.stream()
            .anyMatch(
                other -> !other.isPartial() && other.baseCount() <= catalog.bases.indexOf(base));
  }

  @Override
  public CompletableFuture<List<CheckpointEntry>> readEntryPage(
      ParsedCheckpoint base, int pageIndex) {
    return reader
        .readPage(base, pageIndex)
        .whenComplete((_, error) -> {
          if (error != null) {
            unreadDots = unreadDots.computeUnion(base.vector());
          }
        });
  }

  @Override
  public CompletableFuture<List<String>> searchSegments(String path, Visitor visitor) {
    Scan scan = new Scan(visitor);
    return AsyncLoop.runForEach(scheduler, catalog.blocks, 1, scan::readBlock)
        .thenApply(_ -> {
          unreadDots = unreadDots.computeUnion(scan.remainingDots);
          return scan.listProblems();
        });
  }

  /** Returns the newest bases that {@code run} knew and that were signed by {@code timeMillis}. */
  private static List<Base> selectBases(
      BackupCatalog catalog, Run run, long timeMillis, Set<Base> excluded) {
    List<Base> selected = new ArrayList<>();
    for (Base base : catalog.bases.subList(0, run.baseCount()).reversed()) {
      if (base.checkpoint().timeMillis() <= timeMillis
          && !excluded.contains(base)
          && catalog.hasChunks(base.header())
          && selected.stream().noneMatch(newer -> newer.vector().containsAll(base.vector()))) {
        selected.add(base);
      }
    }
    return selected;
  }

  private static String describeGap(BackupCatalog catalog, List<Run> runs, long timeMillis) {
    StringJoiner message = new StringJoiner("; ").add("the backup lacks changes before that time");
    runs.stream()
        .mapToLong(Run::timeMillis)
        .filter(millis -> millis < timeMillis)
        .max()
        .ifPresent(millis -> message.add("the previous run is of " + Instant.ofEpochMilli(millis)));
    catalog.bases.stream()
        .mapToLong(base -> base.checkpoint().timeMillis())
        .filter(millis -> millis > timeMillis)
        .min()
        .ifPresent(
            millis -> message.add("the next whole tree is of " + Instant.ofEpochMilli(millis)));
    return message.toString();
  }

  /** Reads each commit once, although a repair may have stored it in several blocks. */
  private final class Scan {
    private final Visitor visitor;
    private DotSet remainingDots =
        run.vector().computeDifference(BackupCatalog.collectBaseDots(bases));
    private String lastFailure = "no volume has them";

    Scan(Visitor visitor) {
      this.visitor = visitor;
    }

    CompletableFuture<Void> readBlock(Block block) {
      return block.dots().intersect(remainingDots).isEmpty()
          ? completedFuture(null)
          : recordFailure(reader.readCommits(block).thenCompose(this::readSegments));
    }

    List<String> listProblems() {
      List<String> problems = new ArrayList<>();
      if (run.isPartial()) {
        problems.add(
            "the run of %s could not list all changes"
                .formatted(Instant.ofEpochMilli(run.timeMillis())));
      }
      if (!remainingDots.isEmpty()) {
        problems.add(
            "%d changes are unreadable: %s".formatted(remainingDots.countDots(), lastFailure));
      }
      return problems;
    }

    private CompletableFuture<Void> readSegments(List<SignedCommit> commits) {
      List<SignedCommit> needed = new ArrayList<>();
      for (SignedCommit commit : commits) {
        if (remainingDots.containsAll(commit.getDots()) && visitor.needsSegment(commit.getDots())) {
          needed.add(commit);
        } else {
          remainingDots = remainingDots.computeDifference(commit.getDots());
        }
      }
      Iterator<CompletableFuture<FactoredSegment>> segments =
          reader.readSegments(needed).iterator();
      List<CompletableFuture<Void>> visits = new ArrayList<>();
      for (SignedCommit commit : needed) {
        visits.add(recordFailure(segments.next().thenAccept(body -> visitSegment(commit, body))));
      }
      return Futures.awaitAll(visits);
    }

    private void visitSegment(SignedCommit commit, FactoredSegment body) {
      remainingDots = remainingDots.computeDifference(commit.getDots());
      visitor.onSegment(new CommittedSegment(body.toSegment(), commit.device(), commit.holders()));
    }

    private CompletableFuture<Void> recordFailure(CompletableFuture<Void> read) {
      return Futures.recoverFromFailure(read, error -> lastFailure = Errors.describeError(error));
    }
  }
}
