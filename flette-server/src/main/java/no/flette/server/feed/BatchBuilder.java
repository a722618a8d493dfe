package no.flette.server.feed;

import static no.flette.grid.format.FeedBatches.MAX_ANNOUNCEMENT_COUNT;
import static no.flette.grid.format.FeedBatches.TARGET_BYTES;

import no.flette.grid.format.SignedCommit;
import no.flette.grid.proto.Announcement;
import no.flette.grid.proto.FeedBatch;

/** Collects announcements up to the limits of one {@link FeedBatch}. */
public final class BatchBuilder {
  private final FeedBatch.Builder batch = FeedBatch.newBuilder();
  private int size;

  public FeedBatch buildBatch() {
    return batch.build();
  }

  boolean isFull() {
    return batch.getAnnouncementsCount() >= MAX_ANNOUNCEMENT_COUNT || size >= TARGET_BYTES;
  }

  void addCommit(SignedCommit commit) {
    addAnnouncement(Announcement.newBuilder().setCommit(commit.signed()).build());
  }

  void addAnnouncement(Announcement announcement) {
    batch.addAnnouncements(announcement);
    size += announcement.getSerializedSize();
  }
}
