package no.flette.device.history;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import no.flette.core.DotSet;
import no.flette.device.work.FolderContext;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.history.LogSearch;
import no.flette.grid.reader.ReverseLogReader;
import no.flette.platform.Scheduler;

/** Keeps the recent listings of one folder, so that later changes do not shift their pages. */
final class ChangeListings {
  private static final int MAX_LISTING_COUNT = 4;
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(15);

  /** A device's clock is corrected only if it is more than 5 s off the servers' time. */
  private static final Duration CLOCK_MARGIN = Duration.ofSeconds(15);

  private static final Duration BARRIER_TIMEOUT = Duration.ofSeconds(5);

  /** A listing's ID and the index of a row. */
  private static final Pattern CURSOR = Pattern.compile("([0-9]{1,18})-([0-9]{1,9})");

  private record OpenListing(ChangeListing listing, Scheduler.Timer expiry) {}

  private final FolderContext context;
  private final LogSearch search;
  private final Supplier<CompletableFuture<?>> awaitOwnChanges;
  private final SequencedMap<Long, OpenListing> listingsById = new LinkedHashMap<>();
  private long lastId;

  ChangeListings(
      FolderContext context, LogSearch search, Supplier<CompletableFuture<?>> awaitOwnChanges) {
    this.context = context;
    this.search = search;
    this.awaitOwnChanges = awaitOwnChanges;
  }

  CompletableFuture<ChangePage> readFirstPage(ChangeQuery query, int limit) throws IOException {
    checkLimit(limit);
    // The time keeps a cursor of an earlier run from selecting a listing of this one.
    long id = Math.max(lastId + 1, context.environment().clock().getWallMillis());
    lastId = id;
    return readPage(id, createListing(query), 0, limit);
  }

  CompletableFuture<ChangePage> readNextPage(String cursor, int limit) throws IOException {
    checkLimit(limit);
    Matcher parts = CURSOR.matcher(cursor);
    if (!parts.matches()) {
      throw new IOException("'%s' is not the cursor of a page".formatted(cursor));
    }
    long id = Long.parseLong(parts.group(1));
    OpenListing open = listingsById.get(id);
    if (open == null) {
      throw new IOException("this listing has expired; start again at its first page");
    }
    return readPage(
        id,
        CompletableFuture.completedFuture(open.listing()),
        Integer.parseInt(parts.group(2)),
        limit);
  }

  private static void checkLimit(int limit) throws IOException {
    if (limit < 1 || limit > ChangePage.MAX_ROW_COUNT) {
      throw new IOException(
          "limit is %d; it must be 1 to %d".formatted(limit, ChangePage.MAX_ROW_COUNT));
    }
  }

  private CompletableFuture<ChangePage> readPage(
      long id, CompletableFuture<ChangeListing> opening, int firstIndex, int limit) {
    CompletableFuture<ChangePage> result = new CompletableFuture<>();
    int endIndex = firstIndex + limit;
    context
        .getScheduler()
        .observeFuture(
            opening.thenCompose(listing ->
                listing
                    .readRows(endIndex + 1, result::isCancelled)
                    .thenApply(rows -> {
                      boolean hasMore = rows.size() > endIndex;
                      if (hasMore) {
                        retainListing(id, listing);
                      }
                      return new ChangePage(
                          context.folderName(),
                          rows.stream().skip(firstIndex).limit(limit).toList(),
                          hasMore ? id + "-" + endIndex : null,
                          listing.listProblems());
                    })),
            result::complete,
            result::completeExceptionally);
    return result;
  }

  private void retainListing(long id, ChangeListing listing) {
    removeListing(id);
    if (listingsById.size() == MAX_LISTING_COUNT) {
      removeListing(listingsById.firstEntry().getKey());
    }
    Scheduler.Timer expiry =
        context.getScheduler().scheduleTask(IDLE_TIMEOUT, () -> removeListing(id));
    listingsById.put(id, new OpenListing(listing, expiry));
  }

  private void removeListing(long id) {
    OpenListing removed = listingsById.remove(id);
    if (removed != null) {
      removed.expiry().cancel();
    }
  }

  /** The listing covers the device's knowledge, without the dots that precede the query's range. */
  private CompletableFuture<ChangeListing> createListing(ChangeQuery query) {
    List<String> problems = new ArrayList<>();
    return search
        .runWithRetries(() -> readOlderDots(query.sinceMillis(), problems), _ -> false)
        .thenCompose(olderDots ->
            awaitOwnChanges
                .get()
                .thenCompose(_ -> awaitKnowledge(problems))
                .thenApply(_ -> context.index().getKnowledge().computeDifference(olderDots)))
        .thenApply(dots ->
            new ChangeListing(
                context.getScheduler(),
                new IndexTree(context.index()),
                query,
                new ReverseLogReader(context.log()::readOverlappingSegments, dots, query.device()),
                problems.stream().distinct().toList()));
  }

  /** Returns dots that were published before {@code sinceMillis}, or that have expired. */
  private CompletableFuture<DotSet> readOlderDots(long sinceMillis, List<String> problems) {
    CompletableFuture<DotSet> expiredDots =
        search
            .listBases()
            .thenApply(bases -> {
              bases.stream()
                  .map(base -> base.checkpoint().timeMillis())
                  .filter(baseMillis -> baseMillis > sinceMillis)
                  .max(Long::compare)
                  .map(Instant::ofEpochMilli)
                  .ifPresent(time -> problems.add("changes before " + time + " have expired"));
              return ParsedCheckpoint.collectDots(bases);
            });
    return search
        .getClockOffsetMillis()
        .thenCompose(offsetMillis -> {
          long nowMillis = context.environment().clock().getWallMillis() + offsetMillis;
          return context
              .log()
              .readDotsOlderThan(CLOCK_MARGIN.plusMillis(Math.max(0, nowMillis - sinceMillis)));
        })
        .thenCombine(expiredDots, DotSet::computeUnion);
  }

  private CompletableFuture<Void> awaitKnowledge(List<String> problems) {
    CompletableFuture<Void> barrier = context.log().awaitBarrier();
    context.getScheduler().scheduleTask(BARRIER_TIMEOUT, () -> barrier.cancel(false));
    return barrier.exceptionally(_ -> {
      problems.add("this device has not received all changes of the folder");
      return null;
    });
  }
}
