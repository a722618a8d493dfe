package no.flette.cli.setup;

import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import no.flette.cli.api.LoopBridge;
import no.flette.platform.EventLoop;
import no.flette.platform.Futures;
import org.jspecify.annotations.Nullable;

/** The event loop of a command that needs no daemon. A defect on the loop fails the command. */
public final class CommandLoop implements Closeable {
  private final CompletableFuture<Void> defect = new CompletableFuture<>();
  private final EventLoop eventLoop = new EventLoop("flette", defect::completeExceptionally);

  public EventLoop getEventLoop() {
    return eventLoop;
  }

  public <T extends @Nullable Object> T runOperation(
      LoopBridge.Operation<CompletableFuture<T>> operation) throws IOException {
    CompletableFuture<T> result = new LoopBridge(eventLoop).startOperation(operation);
    try {
      CompletableFuture.anyOf(result, defect).join();
      return result.join();
    } catch (CompletionException error) {
      throw Futures.requireIoException(error);
    }
  }

  @Override
  public void close() {
    eventLoop.close();
  }
}
