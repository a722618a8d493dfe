package no.flette.server.repair;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import no.flette.grid.proto.LogChanged;
import no.flette.grid.proto.Notification;
import no.flette.grid.rpc.RpcChannel;
import no.flette.platform.Scheduler;

/** Tells the peers that have read this server's whole log when there is more to read. */
public final class LogNotifier {
  /** Batches the changes, and lets a writer deliver its commit before a peer fetches it. */
  private static final Duration DELAY = Duration.ofSeconds(1);

  private static final Notification LOG_CHANGED =
      Notification.newBuilder().setLogChanged(LogChanged.getDefaultInstance()).build();

  private final Scheduler scheduler;
  private final Set<RpcChannel> channels = new LinkedHashSet<>();
  private boolean isScheduled;

  LogNotifier(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Registers {@code channel} for one notification. */
  public void addChannel(RpcChannel channel) {
    channels.add(channel);
  }

  public void removeChannel(RpcChannel channel) {
    channels.remove(channel);
  }

  void reportChange() {
    if (!isScheduled) {
      isScheduled = true;
      scheduler.schedule(DELAY, this::notifyPeers);
    }
  }

  private void notifyPeers() {
    isScheduled = false;
    channels.forEach(channel -> channel.sendNotification(LOG_CHANGED));
    channels.clear();
  }
}
