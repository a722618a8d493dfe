package no.flette.server.feed;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.grid.FolderId;
import no.flette.grid.format.ParsedHeader;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.proto.Announcement;
import no.flette.grid.proto.Failure;
import no.flette.grid.rpc.RpcChannel;
import no.flette.platform.Scheduler;
import no.flette.server.proto.CommitRecord;
import no.flette.server.store.CommitKey;
import no.flette.server.store.ShareStore;
import no.flette.server.store.StoredCommit;
import no.flette.server.store.WritePurpose;
import org.jspecify.annotations.Nullable;

/**
 * Admits verified commits: one per dot, announced at once, and then made durable. Announcing before
 * the fsync is safe, because a writer persists its commit before it sends it.
 */
public final class CommitLog {
  /**
   * A commit on its way to subscribers.
   *
   * @param priorSequence the log's head at admission; every commit up to it was admitted earlier
   */
  record Admission(SignedCommit commit, Announcement announcement, long priorSequence) {
    Admission withoutShares() {
      return new Admission(
          commit,
          announcement.toBuilder().clearBodyShare().clearContentShares().build(),
          priorSequence);
    }
  }

  private record Write(Admission admission, CompletableFuture<Void> result) {}

  private final Scheduler scheduler;
  private final ShareStore store;
  private final NavigableMap<CommitKey, Write> writes = new TreeMap<>(CommitKey.ORDER);
  private final Map<FolderId, Set<Subscription>> subscriptions = new LinkedHashMap<>();
  private final List<Consumer<SignedCommit>> listeners = new ArrayList<>();

  public CommitLog(Scheduler scheduler, ShareStore store) {
    this.scheduler = scheduler;
    this.store = store;
  }

  /** Runs {@code listener} after each commit record becomes durable. */
  public void addListener(Consumer<SignedCommit> listener) {
    listeners.add(listener);
  }

  /**
   * Admits a commit that a device sent, and announces it with {@code shares}. Completes like {@link
   * #importCommit}.
   */
  public CompletableFuture<Void> admitLiveCommit(
      SignedCommit commit, ParsedHeader header, Announcement.Builder shares) {
    return admitCommit(commit, header, true, shares.setIsLive(true));
  }

  /**
   * Admits a peer's commit. Completes when {@code commit} is durable or covered by the base, or
   * fails with {@code DOTS_TAKEN}.
   *
   * @param isPinning whether this server keeps the references even if it is no listed holder
   */
  public CompletableFuture<Void> importCommit(
      SignedCommit commit, ParsedHeader header, boolean isPinning) {
    return admitCommit(commit, header, isPinning, Announcement.newBuilder());
  }

  private CompletableFuture<Void> admitCommit(
      SignedCommit commit,
      ParsedHeader header,
      boolean isPinning,
      Announcement.Builder announcement) {
    if (store.getCheckpoints().getBaseVector(commit.folder()).containsAll(commit.getDots())) {
      return CompletableFuture.completedFuture(null);
    }
    Write competing = findWrite(commit);
    if (competing != null) {
      return competing
          .result()
          .thenCompose(_ -> admitCommit(commit, header, isPinning, announcement));
    }
    StoredCommit stored = store.getCommits().findOverlap(commit);
    if (stored != null && !stored.commit().hash().equals(commit.hash())) {
      return RpcChannel.refuseRequest(
          Failure.Code.DOTS_TAKEN,
          "commit %s overlaps the stored commit %s"
              .formatted(commit.getDots(), stored.commit().getDots()));
    }
    boolean isNewPin = isPinning && !store.getCommits().isPinned(commit);
    if (stored != null && !isNewPin) {
      return CompletableFuture.completedFuture(null);
    }
    announcement.setCommit(commit.signed());
    Write write =
        new Write(
            new Admission(commit, announcement.build(), store.getCommits().getHead().getSequence()),
            new CompletableFuture<>());
    writes.put(CommitKey.of(commit), write);
    if (stored == null) {
      listSubscriptions(commit.folder())
          .forEach(subscription -> subscription.offerCommit(write.admission()));
    }
    CommitRecord record =
        CommitRecord.newBuilder()
            .setCommit(commit.signed())
            .setHeader(header.bytes())
            .setIsSubstitute(isNewPin)
            .build();
    scheduler.observeFuture(
        store.putCommit(
            announcement.getIsLive() ? WritePurpose.COMPLETION : WritePurpose.COMMIT_COPY,
            commit.folder(),
            header,
            record),
        _ -> finishWrite(write, null),
        failure -> finishWrite(write, failure));
    return write.result();
  }

  List<Subscription> listSubscriptions(FolderId folderId) {
    return List.copyOf(subscriptions.getOrDefault(folderId, Set.of()));
  }

  void addSubscription(FolderId folderId, Subscription subscription) {
    subscriptions.computeIfAbsent(folderId, _ -> new LinkedHashSet<>()).add(subscription);
  }

  void removeSubscription(FolderId folderId, Subscription subscription) {
    subscriptions.computeIfPresent(
        folderId, (_, set) -> set.remove(subscription) && set.isEmpty() ? null : set);
  }

  /** Returns the commits of a folder that are admitted and may not be in the index yet. */
  List<Admission> listAdmissions(FolderId folderId) {
    return writes
        .subMap(
            new CommitKey(folderId, Long.MIN_VALUE, 0),
            new CommitKey(folderId, Long.MAX_VALUE, Long.MAX_VALUE))
        .values()
        .stream()
        .map(Write::admission)
        .toList();
  }

  private @Nullable Write findWrite(SignedCommit commit) {
    CommitKey key = CommitKey.of(commit);
    Map.Entry<CommitKey, Write> next =
        writes.ceilingEntry(
            new CommitKey(key.folderId(), key.replicaId(), commit.firstDot().counter()));
    return next != null
            && next.getKey().folderId().equals(key.folderId())
            && next.getKey().replicaId() == key.replicaId()
            && next.getValue().admission().commit().firstDot().counter() <= key.lastCounter()
        ? next.getValue()
        : null;
  }

  private void finishWrite(Write write, @Nullable IOException failure) {
    writes.remove(CommitKey.of(write.admission().commit()));
    if (failure == null) {
      write.result().complete(null);
      listeners.forEach(listener -> listener.accept(write.admission().commit()));
    } else {
      write.result().completeExceptionally(failure);
    }
  }
}
