package no.flette.grid.client;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import no.flette.core.ChunkRef;
import no.flette.core.PathKeys;
import no.flette.grid.coding.ChunkDecoder;
import no.flette.grid.coding.PackBuilder;
import no.flette.grid.coding.ShareSlice;
import no.flette.grid.format.Envelope;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.WireTypes;
import no.flette.grid.pool.GridServer;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.proto.Notice;
import no.flette.grid.proto.Notification;
import no.flette.grid.proto.OpenDocumentsProto;
import no.flette.grid.trust.FolderPermissions;
import no.flette.platform.Environment;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the other devices of a folder which documents are open here, and hears theirs. A notice is
 * advisory: it is never stored, affects no sync decision, and expires unless it is repeated.
 */
public final class OpenNotices {
  public static final int MAX_PATH_COUNT = 100;

  private static final Logger LOGGER = LoggerFactory.getLogger(OpenNotices.class);
  private static final Duration REPEAT_INTERVAL = Duration.ofSeconds(30);
  private static final Duration LIFETIME = Duration.ofSeconds(100);
  private static final Envelope ENVELOPE = new Envelope("open documents notice", 1, 48 << 10);

  /** The notice is one chunk, sent as this many shares through as many servers. */
  private static final List<Integer> SHARE_INDEXES = List.of(0, 1, 2);

  private record Received(OpenDocumentsProto documents, long receivedNanos) {}

  private final ServerPool pool;
  private final Environment environment;
  private final FolderPermissions permissions;
  private final Map<String, Received> receivedByDevice = new TreeMap<>();
  private List<String> openPaths = List.of();
  private long sequence;
  private Scheduler.@Nullable Timer repeatTimer;

  OpenNotices(ServerPool pool, FolderPermissions permissions) {
    this.pool = pool;
    this.environment = pool.getEnvironment();
    this.permissions = permissions;
    pool.addListener(
        new ServerPool.Listener() {
          @Override
          public void onChange() {}

          @Override
          public void onNotification(GridServer server, Notification notification) {
            if (notification.hasNotice()
                && notification.getFolderId() == permissions.getFolderId().value()) {
              receiveNotice(notification.getNotice());
            }
          }
        });
  }

  /**
   * Announces {@code paths}, of which there are at most {@link #MAX_PATH_COUNT}, until the next
   * call.
   */
  public void setOpenPaths(List<String> paths) {
    if (!paths.equals(openPaths)) {
      openPaths = paths;
      sendNotice();
    }
  }

  public List<String> getOwnOpenPaths() {
    return openPaths;
  }

  /** Returns the open paths of the other devices, by device name. */
  public Map<String, List<String>> listOpenPaths() {
    receivedByDevice.values().removeIf(this::isExpired);
    Map<String, List<String>> paths = new TreeMap<>();
    receivedByDevice.forEach(
        (device, received) -> paths.put(device, received.documents().getPathsList()));
    return paths;
  }

  private void sendNotice() {
    if (repeatTimer != null) {
      repeatTimer.cancel();
    }
    repeatTimer =
        openPaths.isEmpty()
            ? null
            : environment.scheduler().scheduleTask(REPEAT_INTERVAL, this::sendNotice);
    try {
      Notification notification =
          Notification.newBuilder()
              .setFolderId(permissions.getFolderId().value())
              .setNotice(encodeNotice())
              .build();
      pool.rankForReading(Lane.INTERACTIVE).stream()
          .limit(SHARE_INDEXES.size())
          .flatMap(server -> server.findChannel(Lane.INTERACTIVE).stream())
          .forEach(channel -> channel.sendNotification(notification));
    } catch (IOException e) {
      LOGGER.debug("cannot announce the open documents of folder {}", permissions.getFolderId(), e);
    }
  }

  private Notice encodeNotice() throws IOException {
    sequence = Math.max(sequence + 1, environment.clock().getWallMillis());
    OpenDocumentsProto.Builder documents = OpenDocumentsProto.newBuilder().setSequence(sequence);
    for (String path : openPaths) {
      if (documents.build().getSerializedSize()
          < ENVELOPE.maxBytes() - 2 * PathKeys.MAX_PATH_BYTES) {
        documents.addPaths(path);
      }
    }
    // Random bytes keep the chunk's clear hash from confirming a guessed path.
    documents.setSalt(environment.random().nextLong());
    PackBuilder builder = new PackBuilder(environment.random(), permissions.getKeys());
    Notice.Builder notice =
        Notice.newBuilder()
            .setChunk(
                WireTypes.toProto(builder.appendChunk(ENVELOPE.wrapMessage(documents.build()))));
    builder
        .buildPack()
        .encodeShares(SHARE_INDEXES)
        .forEach(share -> notice.addShares(ByteString.copyFrom(share)));
    return notice.build();
  }

  private void receiveNotice(Notice notice) {
    try {
      ChunkRef chunk = WireTypes.fromProto(notice.getChunk());
      if (notice.getSharesCount() != SHARE_INDEXES.size()
          || notice.getSharesList().stream()
              .anyMatch(share -> share.size() != chunk.range().length())
          || !permissions.getMembership().canWrite(notice.getDevice(), permissions.getFolderId())) {
        throw new FormatException("the notice has the wrong shares or an unknown sender");
      }
      List<ShareSlice> shares =
          SHARE_INDEXES.stream()
              .map(index -> new ShareSlice(index, notice.getShares(index).toByteArray()))
              .toList();
      OpenDocumentsProto documents =
          ENVELOPE.unwrapMessage(
              new ChunkDecoder(permissions.getKeys()).decodeChunk(chunk, shares),
              OpenDocumentsProto.parser());
      Received previous = receivedByDevice.get(notice.getDevice());
      if (previous == null
          || isExpired(previous)
          || previous.documents().getSequence() < documents.getSequence()) {
        receivedByDevice.put(
            notice.getDevice(), new Received(documents, environment.clock().getMonotonicNanos()));
      }
    } catch (IOException e) {
      LOGGER.debug("ignoring a notice in folder {}", permissions.getFolderId(), e);
    }
  }

  private boolean isExpired(Received received) {
    return environment.clock().getMonotonicNanos() - received.receivedNanos() > LIFETIME.toNanos();
  }
}
