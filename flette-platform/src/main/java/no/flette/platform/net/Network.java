package no.flette.platform.net;

import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.platform.Lane;

/** Mutually authenticated connections of one node. Confined to the node's event loop. */
public interface Network {
  int MAX_FRAME_BYTES = 16 << 20;

  /**
   * Connects to {@code address}. Fails in bounded time unless the peer owns {@code expectedPeer}.
   */
  CompletableFuture<Connection> connectToPeer(Address address, Fingerprint expectedPeer);

  /** Accepts connections from any key. {@code onAccept} authorizes {@link Connection#getPeer}. */
  Closeable listenOnAddress(Address address, Consumer<Connection> onAccept) throws IOException;

  /** Returns a network whose outgoing connections carry the traffic of {@code lane}. */
  default Network selectLane(Lane lane) {
    return this;
  }
}
