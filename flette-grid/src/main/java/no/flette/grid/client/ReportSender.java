package no.flette.grid.client;

import java.time.Duration;
import java.util.List;
import no.flette.grid.pool.GridServer;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.proto.DeviceReport;
import no.flette.grid.proto.Notification;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/** Sends a device's report to the servers, unless they have it already. */
final class ReportSender {
  /** Bounds the error of a last contact that no server could record because all of them stopped. */
  private static final Duration REPEAT_INTERVAL = Duration.ofHours(1);

  private record Delivery(DeviceReport report, List<Long> connectionNumbers, long intervalIndex) {}

  private final ServerPool pool;
  private @Nullable Delivery lastDelivery;

  ReportSender(ServerPool pool) {
    this.pool = pool;
  }

  void sendReport(DeviceReport report) {
    List<GridServer> servers = pool.listReachableServers();
    Delivery delivery =
        new Delivery(
            report,
            servers.stream().map(GridServer::getConnectionNumber).toList(),
            pool.getEnvironment().clock().getMonotonicNanos() / REPEAT_INTERVAL.toNanos());
    if (!delivery.equals(lastDelivery)) {
      lastDelivery = delivery;
      Notification notification = Notification.newBuilder().setDeviceReport(report).build();
      servers.stream()
          .flatMap(server -> server.findChannel(Lane.INTERACTIVE).stream())
          .forEach(channel -> channel.sendNotification(notification));
    }
  }
}
