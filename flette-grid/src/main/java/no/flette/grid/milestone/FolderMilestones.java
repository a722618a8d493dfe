package no.flette.grid.milestone;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.Version;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.grid.history.FileScope;
import no.flette.grid.history.LogSearch;
import no.flette.grid.placement.QuorumRule;
import no.flette.grid.proto.MilestoneLabel;
import no.flette.grid.trust.Checkpoints;
import no.flette.grid.trust.Membership;
import no.flette.platform.Errors;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/** Creates, lists and reads the milestones of one folder. Confined to the event loop. */
public final class FolderMilestones {
  private static final int PARALLEL_LABEL_COUNT = 32;

  /**
   * The milestones, oldest first.
   *
   * @param isPartial whether so few servers answered that a new milestone may be missing
   */
  public record Listing(List<Milestone> milestones, boolean isPartial) {}

  /** A milestone, and whether the servers may already have dropped some of its content. */
  public record Match(SignedCheckpoint signed, Milestone description, boolean isBeingDropped) {}

  private final MilestoneContext context;
  private final LogSearch search;
  private final Map<Hash, StoredMilestone> storedById = new HashMap<>();

  public FolderMilestones(MilestoneContext context, LogSearch search) {
    this.context = context;
    this.search = search;
  }

  /**
   * Saves the state of the root of {@code scope}, as the servers' log has it.
   *
   * @param isIncluded selects segments by their dots, so that concurrent saves are left out
   * @param isIgnored omits a version at a path; called on a worker
   */
  public CompletableFuture<Milestone> createMilestone(
      String name,
      FileScope scope,
      Predicate<DotSet> isIncluded,
      BiPredicate<String, Version> isIgnored,
      Duration keepDuration) {
    return Futures.startOperation(() ->
            new MilestoneUpload(context, name, isIgnored, keepDuration)
                .startUpload(new FilteredSearch(search, isIncluded), scope))
        .thenApply(stored -> describeMilestone(stored.parsed().checkpoint(), stored.label(), null));
  }

  /** Lists the milestones whose subtrees contain {@code path} or are below it. */
  public CompletableFuture<Listing> listMilestones(String path) {
    return collectReports()
        .thenCompose(reports ->
            listMatches(reports, path)
                .thenApply(matches ->
                    new Listing(
                        matches.stream().map(Match::description).toList(), isPartial(reports))));
  }

  /**
   * Returns all readable milestones, and passes each reason why one may be missing to {@code
   * onProblem}.
   */
  public CompletableFuture<List<StoredMilestone>> listStored(Consumer<String> onProblem) {
    return collectReports()
        .thenCompose(reports -> {
          if (isPartial(reports)) {
            onProblem.accept("too few servers listed their milestones");
          }
          return listMatches(reports, "");
        })
        .thenApply(matches -> {
          List<StoredMilestone> readable = new ArrayList<>();
          for (Match match : matches) {
            try {
              readable.add(getStored(match));
            } catch (IOException error) {
              onProblem.accept(Errors.describeError(error));
            }
          }
          return readable;
        });
  }

  public Membership getMembership() {
    return context.permissions().getMembership();
  }

  /**
   * Returns the archive of the closed folder that is kept longest. It is empty if none was saved,
   * or if each has expired or is released.
   */
  public CompletableFuture<Optional<Match>> findArchive() {
    return search
        .getClockOffsetMillis()
        .thenCompose(offsetMillis ->
            collectReports()
                .thenCompose(reports -> listMatches(reports, ""))
                .thenApply(matches -> {
                  long wallMillis =
                      context.pool().getEnvironment().clock().getWallMillis() + offsetMillis;
                  return matches.stream()
                      .filter(match -> getMembership().isCurrentArchive(match.signed()))
                      .filter(match -> match.description().releaseMillis() == null)
                      .filter(match -> match.description().expiryMillis() > wallMillis)
                      .max(Comparator.comparingLong(match -> match.description().expiryMillis()));
                }));
  }

  /** Returns the only milestone of {@link #listMilestones} with the name or ID {@code selector}. */
  public CompletableFuture<Match> findMilestone(String path, String selector) {
    return collectReports()
        .thenCompose(reports -> listMatches(reports, path))
        .thenCompose(matches ->
            Futures.startOperation(() -> {
              List<Milestone> milestones = matches.stream().map(Match::description).toList();
              return completedFuture(
                  matches.get(milestones.indexOf(Milestone.selectMilestone(milestones, selector))));
            }));
  }

  /** Opens {@code match}, which this instance has found, or throws if it is unreadable. */
  public MilestoneReader openReader(Match match, MilestoneReader.Query query) throws IOException {
    return MilestoneReader.openOnGrid(context, getStored(match), query);
  }

  private StoredMilestone getStored(Match match) throws IOException {
    StoredMilestone stored = storedById.get(match.signed().id());
    if (stored == null) {
      throw new IOException(
          "milestone %s is unreadable: %s"
              .formatted(match.description().id(), match.description().problem()));
    }
    return stored;
  }

  private CompletableFuture<MilestoneReports> collectReports() {
    return search.runWithRetries(
        () ->
            context
                .collectReports()
                .thenCompose(reports ->
                    reports.listsByServer().isEmpty()
                        ? failedFuture(context.pool().createNoAnswerError())
                        : completedFuture(reports)),
        this::isPartial);
  }

  private boolean isPartial(MilestoneReports reports) {
    return reports.listsByServer().values().stream().filter(list -> !list.getIsRecovering()).count()
        < QuorumRule.getBarrierCount(context.pool().getServerCount());
  }

  private CompletableFuture<List<Match>> listMatches(MilestoneReports reports, String path) {
    List<Match> matches = new ArrayList<>();
    CompletableFuture<Void> done = completedFuture(null);
    for (List<SignedCheckpoint> batch :
        reports.listSaved().stream().gather(Gatherers.windowFixed(PARALLEL_LABEL_COUNT)).toList()) {
      done =
          done.thenCompose(_ ->
                  Futures.collectResults(
                      batch.stream().map(signed -> readMatch(reports, signed)).toList()))
              .thenAccept(matches::addAll);
    }
    return done.thenApply(
        _ -> matches.stream().filter(match -> match.description().overlapsPath(path)).toList());
  }

  private CompletableFuture<Match> readMatch(MilestoneReports reports, SignedCheckpoint signed) {
    Membership membership = context.permissions().getMembership();
    StoredMilestone cached = storedById.get(signed.id());
    return (cached != null ? completedFuture(cached) : readLabel(reports, signed, membership))
        .thenApply(stored -> {
          storedById.put(signed.id(), stored);
          return describeMilestone(signed, stored.label(), null);
        })
        .exceptionally(error ->
            describeMilestone(
                signed,
                MilestoneLabel.getDefaultInstance(),
                Errors.describeError(Futures.requireIoException(error))))
        .thenApply(
            milestone -> new Match(signed, milestone, reports.isReleased(signed, membership)));
  }

  private CompletableFuture<StoredMilestone> readLabel(
      MilestoneReports reports, SignedCheckpoint signed, Membership membership) {
    Scheduler scheduler = context.getScheduler();
    return scheduler
        .offloadWork(
            Lane.BULK,
            () -> {
              Checkpoints.verifyMilestone(signed, membership);
              return signed;
            })
        .thenCompose(_ -> reports.fetchHeader(signed, context))
        .thenCompose(parsed ->
            context
                .transfer()
                .readConcatenation(Lane.INTERACTIVE, parsed.label(), signed.holders())
                .thenCompose(bytes ->
                    scheduler.offloadWork(
                        Lane.BULK, () -> StoredMilestone.parseLabel(parsed, bytes))));
  }

  private Milestone describeMilestone(
      SignedCheckpoint signed, MilestoneLabel label, @Nullable String problem) {
    Long releaseMillis =
        context
            .permissions()
            .getMembership()
            .getMilestoneReleases(signed.folder())
            .get(signed.id());
    return Milestone.describeMilestone(signed, label, releaseMillis, problem);
  }
}
