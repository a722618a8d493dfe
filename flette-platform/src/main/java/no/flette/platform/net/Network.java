package no.flette.platform.net;

import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Mutually authenticated connections of one node. Confined to the node's event loop. */
public interface Network {
  int MAX_FRAME_BYTES = 16 << 20;

  /**
   * Connects to {@code address}. Fails in bounded time unless the peer owns {@code expectedPeer}.
   */
  CompletableFuture<Connection> connect(Address address, Fingerprint expectedPeer);

  /** Accepts connections on {@code address} from peers whose key {@code isTrusted} accepts. */
  Closeable listen(Address address, Predicate<Fingerprint> isTrusted, Consumer<Connection> onAccept)
      throws IOException;
}
