package no.flette.cli.daemon;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.cli.home.GridMarker;
import no.flette.cli.home.Home;
import no.flette.cli.home.HomeReserve;
import no.flette.cli.home.ServerSettings;
import no.flette.cli.monitor.Monitor;
import no.flette.cli.monitor.NodeReports;
import no.flette.platform.fs.FileSystems;
import no.flette.platform.net.Address;
import no.flette.platform.net.Connection;
import no.flette.platform.net.Fingerprint;
import no.flette.platform.net.Network;
import no.flette.platform.store.SqliteStore;
import no.flette.server.StorageServer;
import no.flette.server.config.ServerConfig;

/** Runs a {@link StorageServer} in a home. */
public record ServerNode(Home home, ServerSettings settings) implements Node {
  public static ServerNode loadNode(Home home) throws IOException {
    return new ServerNode(home, ServerSettings.readSettings(home));
  }

  @Override
  public Running startNode(Context context) throws IOException {
    Files.createDirectories(home.getDataDirectory());
    HomeReserve.releaseDataReserve(home);
    GridMarker.claimDirectory(home.getDataDirectory(), context.membership().getMembership());
    StorageServer server =
        StorageServer.startServer(
            context.environment(),
            new ListenAddressOverride(context.network(), settings.listenAddress()),
            context.identity(),
            context.membership(),
            FileSystems.openRoot(home.getDataDirectory()),
            context.trackStores().apply(SqliteStore.createFactory(home.getDataDirectory())),
            ServerConfig.DEFAULT
                .withRepairAfter(settings.repairAfter())
                .withScrubInterval(settings.scrubInterval()));
    Monitor monitor =
        new Monitor(
            context.loop(),
            () -> server.readStatus().thenApply(NodeReports::describeServer),
            settings.metricsAddress());
    return new Running(
        server, Map.of(), monitor, "server listening on " + settings.listenAddress());
  }

  @Override
  public void fillReserve() throws IOException {
    HomeReserve.fillDataReserve(home);
  }

  /** Binds the configured address instead of the one that the membership advertises. */
  private record ListenAddressOverride(Network network, Address listenAddress) implements Network {
    @Override
    public CompletableFuture<Connection> connectToPeer(Address address, Fingerprint expectedPeer) {
      return network.connectToPeer(address, expectedPeer);
    }

    @Override
    public Closeable listenOnAddress(Address address, Consumer<Connection> onAccept)
        throws IOException {
      return network.listenOnAddress(listenAddress, onAccept);
    }
  }
}
