package no.flette.grid.client;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import no.flette.core.DotSet;
import no.flette.core.LogRecord;
import no.flette.grid.proto.Notification;
import no.flette.grid.trust.Identity;
import org.jspecify.annotations.Nullable;

/** Connects the parts of one folder's writer and reader. */
final class GridFolderLog implements FolderLog, ServerPool.Listener {
  private record Reader(
      FolderLog.Listener listener,
      SegmentInbox inbox,
      FeedSet feeds,
      Barriers barriers,
      GapRepair gapRepair) {}

  private final ServerPool pool;
  private final FolderPermissions permissions;
  private final ShareTransfer transfer;
  private final SegmentWriter writer;
  private final CommitPublisher publisher;
  private @Nullable Reader reader;

  GridFolderLog(
      ServerPool pool, Identity identity, FolderPermissions permissions, ShareTransfer transfer) {
    this.pool = pool;
    this.permissions = permissions;
    this.transfer = transfer;
    this.writer = new SegmentWriter(pool, identity, permissions, transfer);
    this.publisher = new CommitPublisher(pool, transfer);
  }

  @Override
  public void subscribe(FolderLog.Listener listener) {
    if (reader != null) {
      throw new IllegalStateException(
          "folder " + permissions.getFolderId() + " already has a subscriber");
    }
    SegmentInbox inbox =
        new SegmentInbox(
            pool.getEnvironment(),
            permissions,
            transfer,
            listener,
            writer::observeCommit,
            dots -> getReader().gapRepair().addMissingDots(dots));
    FeedSet feeds =
        new FeedSet(
            pool,
            permissions,
            inbox,
            () -> {
              getReader().barriers().advanceAll();
              getReader().gapRepair().expediteRetry();
            });
    GapRepair gapRepair = new GapRepair(pool.getEnvironment().scheduler(), feeds, inbox);
    reader = new Reader(listener, inbox, feeds, new Barriers(pool, feeds, inbox), gapRepair);
    feeds.reconcile();
  }

  @Override
  public Optional<String> findWriteProblem() {
    return transfer.findWriteProblem();
  }

  @Override
  public CompletableFuture<PreparedSegment> prepare(
      DotSet context, List<LogRecord> records, List<Upload> uploads) {
    return writer.prepare(context, records, uploads);
  }

  @Override
  public CompletableFuture<Void> commit(ByteString commit) {
    return publisher.publish(commit);
  }

  @Override
  public CompletableFuture<Void> awaitBarrier() {
    return getReader().barriers().startBarrier();
  }

  @Override
  public long getUnmergedRecordCount() {
    return reader == null ? 0 : reader.inbox().countUnmergedRecords();
  }

  @Override
  public void onChange() {
    publisher.expediteRetry();
    Reader current = reader;
    if (current != null) {
      current.feeds().reconcile();
      current.barriers().advanceAll();
      current.gapRepair().expediteRetry();
      current.listener().onConnectivityChange();
    }
  }

  @Override
  public void onNotification(GridServer server, Notification notification) {
    if (reader != null) {
      reader.feeds().acceptNotification(server, notification);
    }
  }

  private Reader getReader() {
    return Objects.requireNonNull(reader, "subscribe has not been called");
  }
}
