package no.flette.cli.daemon;

import java.io.Closeable;
import java.io.IOException;
import java.util.Map;
import no.flette.cli.api.LocalApiServer;
import org.jspecify.annotations.Nullable;

/** The local API of a process. It outlives restarts of the node, so the page stays logged in. */
final class DaemonApi implements Closeable {
  private @Nullable LocalApiServer server;

  LocalApiServer serveRoutes(Map<String, LocalApiServer.Handler> routes) throws IOException {
    if (server == null) {
      server = LocalApiServer.startServer(routes);
    } else {
      server.resumeRoutes(routes);
    }
    return server;
  }

  @Override
  public void close() {
    if (server != null) {
      server.close();
    }
  }
}
