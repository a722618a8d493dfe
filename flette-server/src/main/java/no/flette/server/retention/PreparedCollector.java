package no.flette.server.retention;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import no.flette.grid.FolderId;
import no.flette.grid.format.ParsedHeader;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.GetCommits;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.grid.trust.DeviceInfo;
import no.flette.grid.trust.Membership;
import no.flette.platform.Clock;
import no.flette.platform.Futures;
import no.flette.server.repair.Peers;
import no.flette.server.repair.RetentionPolicy;
import no.flette.server.store.Index;
import no.flette.server.store.PreparedIndex;
import no.flette.server.store.Receipts;
import no.flette.server.store.ShareStore;
import no.flette.server.store.Table;

/**
 * Releases one folder's prepared segments of revoked devices. A device that only lost its access
 * may get it back and send a persisted commit. A commit that any server accepted, or that a reader
 * merged, stays valid, so release needs evidence that none exists.
 */
final class PreparedCollector implements BackgroundJob.Step {
  private static final int BATCH_COUNT = 64;

  private final Clock clock;
  private final FolderId folderId;
  private final Peers peers;
  private final Receipts receipts;
  private final ShareStore store;
  private final byte[] prefix;
  private byte[] nextKey;
  private long nextDeadline = Long.MAX_VALUE;

  PreparedCollector(
      Clock clock, FolderId folderId, Peers peers, ShareStore store, Receipts receipts) {
    this.receipts = receipts;
    this.clock = clock;
    this.folderId = folderId;
    this.peers = peers;
    this.store = store;
    this.prefix = Table.PREPARED.encodeKey(folderId.value());
    this.nextKey = prefix;
  }

  @Override
  public CompletableFuture<Long> runStep() {
    List<PreparedIndex.Segment> segments =
        store.getCommits().getPrepared().listSegments(prefix, nextKey, BATCH_COUNT);
    if (segments.isEmpty()) {
      long delayMillis =
          nextDeadline == Long.MAX_VALUE
              ? BackgroundJob.IDLE
              : nextDeadline - clock.getWallMillis();
      nextKey = prefix;
      nextDeadline = Long.MAX_VALUE;
      return BackgroundJob.continueAfter(delayMillis);
    }
    Membership membership = peers.getMembership();
    Set<String> revokedOwners =
        membership.listDevices().stream()
            .filter(DeviceInfo::isRevoked)
            .map(device -> device.fingerprint().hex())
            .collect(Collectors.toCollection(TreeSet::new));
    RetentionPolicy policy = RetentionPolicy.of(receipts, folderId);
    for (PreparedIndex.Segment segment : segments) {
      byte[] followingKey = Index.getSuccessor(segment.encodeKey());
      if (revokedOwners.contains(segment.record().getOwner())) {
        long deadline = segment.record().getTimeMillis() + policy.retentionMillis();
        if (deadline <= clock.getWallMillis()) {
          return releaseUncommitted(segment.header())
              .thenApply(_ -> {
                nextKey = followingKey;
                return BackgroundJob.BATCH_PAUSE_MILLIS;
              });
        }
        nextDeadline = Math.min(nextDeadline, deadline);
      }
      nextKey = followingKey;
    }
    return BackgroundJob.continueAfter(BackgroundJob.BATCH_PAUSE_MILLIS);
  }

  /** Fails unless every server answers. A segment that stays goes when the base covers it. */
  private CompletableFuture<Void> releaseUncommitted(ParsedHeader header) {
    Request.Builder request =
        Request.newBuilder()
            .setFolderId(folderId.value())
            .setGetCommits(GetCommits.newBuilder().setDots(WireTypes.toProto(header.getDots())));
    List<CompletableFuture<Response>> answers =
        peers.listNumbers().stream().map(peer -> peers.sendRequest(peer, request)).toList();
    return Futures.collectResults(answers)
        .thenAccept(responses -> {
          boolean isCommitted =
              responses.stream()
                      .anyMatch(response -> response.getCommits().getAnnouncementsCount() > 0)
                  || store.getCheckpoints().listCheckpoints(folderId).stream()
                      .anyMatch(stored -> stored.parsed().vector().containsDot(header.firstDot()));
          if (!isCommitted) {
            store.getCommits().releasePrepared(folderId, header);
            store.getIndex().commitWrites();
          }
        });
  }
}
