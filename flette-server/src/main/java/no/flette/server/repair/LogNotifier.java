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

  /**
   * The delay under a steady stream of commits. Each round costs 3 messages per pair of servers,
   * and only completes commits whose writer has failed. See journal/save-latency.md.
   */
  private static final Duration STEADY_STATE_INTERVAL = Duration.ofSeconds(10);

  private static final Notification LOG_CHANGED =
      Notification.newBuilder().setLogChanged(LogChanged.getDefaultInstance()).build();

  private final Scheduler scheduler;
  private final Set<RpcChannel> channels = new LinkedHashSet<>();
  private boolean isScheduled;
  private boolean isThrottled;
  private boolean hasUnreportedCommit;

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

  /** Overrides the throttling, because a writer may have failed before it reached the peers. */
  public void reportWriterDisconnect() {
    if (hasUnreportedCommit) {
      hasUnreportedCommit = false;
      reportChange();
    }
  }

  void reportCommit() {
    hasUnreportedCommit = isThrottled;
    if (!isThrottled) {
      isThrottled = true;
      scheduler.scheduleTask(STEADY_STATE_INTERVAL, this::endThrottling);
      reportChange();
    }
  }

  public void reportChange() {
    if (!isScheduled) {
      isScheduled = true;
      scheduler.scheduleTask(DELAY, this::notifyPeers);
    }
  }

  private void endThrottling() {
    isThrottled = false;
    if (hasUnreportedCommit) {
      reportCommit();
    }
  }

  private void notifyPeers() {
    isScheduled = false;
    channels.forEach(channel -> channel.sendNotification(LOG_CHANGED));
    channels.clear();
  }
}
