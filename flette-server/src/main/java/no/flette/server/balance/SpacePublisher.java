package no.flette.server.balance;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import no.flette.grid.proto.Notification;
import no.flette.grid.proto.SpaceReport;
import no.flette.grid.rpc.RpcChannel;
import no.flette.server.repair.LogNotifier;
import no.flette.server.store.ShareStore;

/** Describes this server's space, and tells its peers and subscribers of a change that matters. */
public final class SpacePublisher {
  /** A smaller change, as a fraction of the capacity, is not worth a message. */
  private static final double MIN_CHANGE = 0.01;

  private final ShareStore store;
  private final LogNotifier notifier;
  private final boolean hasCapacity;
  private final Set<RpcChannel> subscribers = new LinkedHashSet<>();
  private SpaceReport lastForSubscribers;
  private SpaceReport lastForPeers;

  /** Without {@code hasCapacity}, writers assume the median and no peer asks for a move. */
  SpacePublisher(ShareStore store, LogNotifier notifier, boolean hasCapacity) {
    this.store = store;
    this.notifier = notifier;
    this.hasCapacity = hasCapacity;
    lastForSubscribers = getReport();
    lastForPeers = lastForSubscribers;
  }

  /** Returns a report without the flags. Takes constant time. */
  public SpaceReport getReport() {
    return SpaceReport.newBuilder()
        .setCapacityBytes(hasCapacity ? store.getSpaceMonitor().getCapacityBytes() : 0)
        .setUsedBytes(hasCapacity ? store.getSpaceMonitor().getUsedBytes() : 0)
        .setAssignmentCount(store.getAssignments().getHead().getSequence())
        .build();
  }

  public void addSubscriber(RpcChannel channel) {
    subscribers.add(channel);
  }

  public void removeSubscriber(RpcChannel channel) {
    subscribers.remove(channel);
  }

  void publishChanges() {
    SpaceReport report = getReport();
    double minBytes = MIN_CHANGE * report.getCapacityBytes();
    boolean isResized =
        Math.abs(report.getCapacityBytes() - lastForSubscribers.getCapacityBytes()) > minBytes;
    if (isResized || report.getAssignmentCount() != lastForSubscribers.getAssignmentCount()) {
      lastForSubscribers = report;
      Notification notification = Notification.newBuilder().setSpace(report).build();
      List.copyOf(subscribers).forEach(channel -> channel.sendNotification(notification));
    }
    if (isResized || Math.abs(report.getUsedBytes() - lastForPeers.getUsedBytes()) > minBytes) {
      lastForPeers = report;
      notifier.reportChange();
    }
  }
}
