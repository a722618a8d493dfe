package no.flette.cli.api;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The routes of the node that a daemon runs now. Requests wait while the node restarts. */
final class NodeRoutes {
  private final Set<Thread> handlerThreads = new HashSet<>();
  private @Nullable Map<String, LocalApiServer.Handler> handlersByRoute;

  synchronized void setHandlers(Map<String, LocalApiServer.Handler> handlers) {
    handlersByRoute = handlers;
    notifyAll();
  }

  /** Interrupts the running handlers, whose event loop will not answer. */
  synchronized void removeHandlers() {
    handlersByRoute = null;
    handlerThreads.forEach(Thread::interrupt);
  }

  /** Throws {@link InterruptedIOException} if the node stops meanwhile. */
  Object handleRequest(String route, ApiRequest request) throws IOException {
    try {
      return acquireHandler(route).handleRequest(request);
    } finally {
      releaseHandler();
    }
  }

  private synchronized LocalApiServer.Handler acquireHandler(String route) throws IOException {
    try {
      while (handlersByRoute == null) {
        wait();
      }
    } catch (InterruptedException _) {
      throw new InterruptedIOException("the daemon is stopping");
    }
    handlerThreads.add(Thread.currentThread());
    return Objects.requireNonNull(handlersByRoute.get(route));
  }

  private synchronized void releaseHandler() {
    handlerThreads.remove(Thread.currentThread());
    var _ = Thread.interrupted();
  }
}
