package no.flette.grid.rpc;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import no.flette.grid.proto.Failure;
import no.flette.grid.proto.Notification;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;

/** The handler of a channel that serves no request. */
public record RefusingHandler(String reason) implements RpcChannel.Handler {
  @Override
  public CompletableFuture<Response> onRequest(Request request) {
    return RpcChannel.refuseRequest(Failure.Code.UNAVAILABLE, reason);
  }

  @Override
  public void onNotification(Notification notification) {
    // Nothing is subscribed on this channel.
  }

  @Override
  public void onClose(IOException cause) {
    // Pending requests report the cause.
  }
}
