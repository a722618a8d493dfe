package no.flette.server.service;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import no.flette.grid.FolderId;
import no.flette.grid.proto.Notice;
import no.flette.grid.proto.Notification;
import no.flette.grid.rpc.RpcChannel;

/** Forwards advisory notices to the other subscribers of their folder. Stores nothing. */
public final class NoticeRelay {
  private static final int MAX_NOTICE_BYTES = 64 << 10;

  /** A notice is dropped for a receiver with this backlog; its sender repeats it. */
  private static final long MAX_UNSENT_BYTES = 256 << 10;

  private final Map<RpcChannel, Predicate<FolderId>> subscriptionsByChannel = new LinkedHashMap<>();

  void addChannel(RpcChannel channel, Predicate<FolderId> isSubscribed) {
    subscriptionsByChannel.put(channel, isSubscribed);
  }

  void removeChannel(RpcChannel channel) {
    subscriptionsByChannel.remove(channel);
  }

  void forwardNotice(RpcChannel source, String device, FolderId folderId, Notice notice) {
    if (notice.getSerializedSize() > MAX_NOTICE_BYTES) {
      return;
    }
    Notification notification =
        Notification.newBuilder()
            .setFolderId(folderId.value())
            .setNotice(notice.toBuilder().setDevice(device))
            .build();
    subscriptionsByChannel.forEach((channel, isSubscribed) -> {
      if (!channel.equals(source)
          && isSubscribed.test(folderId)
          && channel.getUnsentBytes() < MAX_UNSENT_BYTES) {
        channel.sendNotification(notification);
      }
    });
  }
}
