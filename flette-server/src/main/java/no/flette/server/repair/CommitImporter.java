package no.flette.server.repair;

import static no.flette.grid.format.FormatException.checkRange;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.ParsedHeader;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.placement.HolderSet;
import no.flette.grid.proto.Failure;
import no.flette.grid.proto.GetSegments;
import no.flette.grid.proto.LogPage;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Segments;
import no.flette.grid.rpc.RemoteException;
import no.flette.grid.trust.Commits;
import no.flette.grid.trust.Membership;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.server.feed.CommitLog;
import no.flette.server.store.AssignmentLog;
import no.flette.server.store.Availability;
import no.flette.server.store.CheckpointIndex;
import no.flette.server.store.CommitIndex;
import no.flette.server.store.CommitKey;
import no.flette.server.store.ShareStore;
import no.flette.server.store.StoredCommit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies commits and their headers from a peer. Their shares follow through the repair queue. */
final class CommitImporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(CommitImporter.class);

  /** After this time a commit is requested from another peer too. */
  private static final Duration HEDGE_DELAY = Duration.ofSeconds(3);

  private record VerifiedSegment(SignedCommit commit, ParsedHeader header) {}

  private final Scheduler scheduler;
  private final Peers peers;
  private final CommitIndex commits;
  private final CheckpointIndex checkpoints;
  private final CommitLog commitLog;
  private final AssignmentLog assignments;

  // Up to 10 peers list a commit at once. Each future completes when its import ends or is overdue.
  private final Map<CommitKey, CompletableFuture<Void>> imports = new HashMap<>();

  CommitImporter(Scheduler scheduler, Peers peers, ShareStore store, CommitLog commitLog) {
    this.scheduler = scheduler;
    this.peers = peers;
    this.commits = store.getCommits();
    this.checkpoints = store.getCheckpoints();
    this.commitLog = commitLog;
    this.assignments = store.getAssignments();
  }

  /** Completes when each of {@code entries} is durable, and pinned if it should be. */
  CompletableFuture<Void> importEntries(
      int peer, List<LogPage.Entry> entries, Availability availability) {
    List<CommitKey> keys = new ArrayList<>();
    List<LogPage.Entry> deferredEntries = new ArrayList<>();
    List<CompletableFuture<Void>> steps = new ArrayList<>();
    for (LogPage.Entry entry : entries) {
      CommitKey key = CommitKey.of(entry.getKey());
      CompletableFuture<Void> running = imports.get(key);
      if (running != null) {
        deferredEntries.add(entry);
        steps.add(running);
        continue;
      }
      if (checkpoints.getBaseVector(key.folderId()).containsDot(key.getLastDot())
          || peers.getMembership().isPurged(key.folderId())
          || commits.isStoredAsHolder(key, entry.getHolders())) {
        continue;
      }
      StoredCommit stored = commits.findCommit(key);
      if (stored == null
          || (!commits.isPinned(stored.commit()) && shouldHold(stored.commit(), availability))) {
        keys.add(key);
      }
    }
    if (!keys.isEmpty()) {
      steps.add(startImport(peer, keys, availability));
    }
    return Futures.awaitAll(steps)
        .thenCompose(_ ->
            deferredEntries.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : importEntries(peer, deferredEntries, availability));
  }

  private CompletableFuture<Void> startImport(
      int peer, List<CommitKey> keys, Availability availability) {
    CompletableFuture<Void> importEnd = new CompletableFuture<>();
    keys.forEach(key -> imports.put(key, importEnd));
    Runnable endImport =
        () -> {
          keys.forEach(key -> imports.remove(key, importEnd));
          importEnd.complete(null);
        };
    Scheduler.Timer timer = scheduler.scheduleTask(HEDGE_DELAY, endImport);
    return importCommits(peer, keys, availability)
        .whenComplete((_, _) -> {
          timer.cancel();
          endImport.run();
        });
  }

  private CompletableFuture<Void> importCommits(
      int peer, List<CommitKey> keys, Availability availability) {
    if (keys.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    GetSegments.Builder request = GetSegments.newBuilder();
    keys.forEach(key -> request.addKeys(key.toProto()));
    return peers
        .sendRequest(peer, Request.newBuilder().setGetSegments(request))
        .thenCompose(response -> {
          Membership membership = peers.getMembership();
          return scheduler.offloadWork(
              Lane.BULK, () -> verifySegments(response.getSegments(), keys, membership));
        })
        .thenCompose(segments ->
            CompletableFuture.allOf(
                    segments.stream()
                        .map(segment -> admitSegment(peer, segment, availability))
                        .toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ ->
                    importCommits(peer, keys.subList(segments.size(), keys.size()), availability)));
  }

  private static List<VerifiedSegment> verifySegments(
      Segments segments, List<CommitKey> keys, Membership membership) throws IOException {
    checkRange("segment count", segments.getEntriesCount(), 1, keys.size());
    List<VerifiedSegment> result = new ArrayList<>();
    for (Segments.Entry entry : segments.getEntriesList()) {
      SignedCommit commit = Commits.parseAndVerify(entry.getCommit(), membership);
      CommitKey expectedKey = keys.get(result.size());
      if (!CommitKey.of(commit).equals(expectedKey)) {
        throw new FormatException("received " + CommitKey.of(commit) + "; expected " + expectedKey);
      }
      ParsedHeader header = ParsedHeader.parseHeader(entry.getHeader());
      header.checkCommit(commit);
      result.add(new VerifiedSegment(commit, header));
    }
    return result;
  }

  private CompletableFuture<Void> admitSegment(
      int peer, VerifiedSegment segment, Availability availability) {
    SignedCommit commit = segment.commit();
    return commitLog
        .importCommit(commit, segment.header(), shouldHold(commit, availability))
        .exceptionallyCompose(error -> {
          IOException failure = Futures.requireIoException(error);
          if (!RemoteException.hasCode(failure, Failure.Code.DOTS_TAKEN)) {
            return CompletableFuture.failedFuture(failure);
          }
          LOGGER.error(
              "Server {} has a fork of the log of device '{}': {}",
              peer,
              commit.device(),
              failure.getMessage());
          return CompletableFuture.completedFuture(null);
        });
  }

  private boolean shouldHold(SignedCommit commit, Availability availability) {
    return Holders.shouldHold(
        peers.getSelfNumber(),
        new HolderSet(commit.folder(), commit.holders()),
        assignments,
        availability);
  }
}
