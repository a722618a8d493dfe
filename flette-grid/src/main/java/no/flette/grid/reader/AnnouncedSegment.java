package no.flette.grid.reader;

import static no.flette.grid.coding.ReedSolomon.FRAGMENT_COUNT;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import no.flette.core.ChunkRef;
import no.flette.core.DotSet;
import no.flette.core.Segment;
import no.flette.grid.format.ShareMessages;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.Announcement;
import no.flette.grid.proto.Commit;
import no.flette.grid.proto.FeedBatch;
import no.flette.grid.proto.Share;
import no.flette.grid.transfer.ShareDecoding.ReceivedShare;

/** A commit that a feed has announced, and the body shares that arrived with it. */
public final class AnnouncedSegment {
  private final SignedCommit commit;
  private final boolean isUrgent;
  private final boolean isLive;
  private final boolean isExpedited;
  private final List<ReceivedShare> inlineShares = new ArrayList<>(FRAGMENT_COUNT);

  /**
   * Creates a segment.
   *
   * @param isUrgent whether it is loaded at once and delivered ahead of all others
   * @param isLive whether it was announced as its writer sent it; it then has priority over the
   *     backlog
   */
  public AnnouncedSegment(SignedCommit commit, boolean isUrgent, boolean isLive) {
    this(commit, isUrgent, isLive, false);
  }

  private AnnouncedSegment(
      SignedCommit commit, boolean isUrgent, boolean isLive, boolean isExpedited) {
    this.isExpedited = isExpedited;
    this.isLive = isLive;
    this.commit = commit;
    this.isUrgent = isUrgent && commit.body().size() == 1;
  }

  /** Returns an urgent segment that the feeds may also announce in their backlog. */
  static AnnouncedSegment ofExpedited(SignedCommit commit) {
    return new AnnouncedSegment(commit, true, false, true);
  }

  /** Parses only enough to drop a duplicate. Returns nothing if the commit is malformed. */
  static Optional<Commit> peekCommit(Announcement announcement) {
    try {
      return Optional.of(Commit.parseFrom(announcement.getCommit().getPayload()))
          .filter(commit ->
              commit.getFirstCounter() >= 1 && commit.getFirstCounter() <= WireTypes.MAX_COUNTER)
          .filter(commit ->
              commit.getRecordCount() >= 1 && commit.getRecordCount() <= Segment.MAX_RECORD_COUNT);
    } catch (InvalidProtocolBufferException e) {
      return Optional.empty();
    }
  }

  static DotSet getDots(Commit commit) {
    long first = commit.getFirstCounter();
    return DotSet.ofRange(commit.getReplicaId(), first, first + commit.getRecordCount() - 1);
  }

  static DotSet collectDots(FeedBatch batch) {
    return DotSet.ofIntervals(
        batch.getAnnouncementsList().stream()
            .flatMap(announcement -> peekCommit(announcement).stream())
            .flatMap(commit -> getDots(commit).listIntervals().stream())
            .toList());
  }

  public SignedCommit getCommit() {
    return commit;
  }

  boolean isUrgent() {
    return isUrgent;
  }

  boolean isLive() {
    return isLive;
  }

  boolean isExpedited() {
    return isExpedited;
  }

  long getBodyBytes() {
    return commit.body().stream().mapToLong(ChunkRef::size).sum();
  }

  List<ReceivedShare> listInlineShares() {
    return List.copyOf(inlineShares);
  }

  /** Keeps {@code share} if it is intact and needed. Returns whether it is the third. */
  boolean addInlineShare(int serverNumber, Share share) {
    if (!isUrgent
        || inlineShares.size() == FRAGMENT_COUNT
        || inlineShares.stream().anyMatch(other -> other.serverNumber() == serverNumber)
        || !ShareMessages.isIntact(share, commit.body().getFirst().range())) {
      return false;
    }
    // The copy releases the frame, which the share would otherwise keep in memory.
    ByteString data = ByteString.copyFrom(share.getData().asReadOnlyByteBuffer());
    inlineShares.add(new ReceivedShare(serverNumber, data));
    return inlineShares.size() == FRAGMENT_COUNT;
  }
}
