package no.flette.testkit.setup;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import no.flette.cli.home.Home;
import no.flette.grid.FolderId;
import no.flette.grid.proto.Hello;
import no.flette.grid.proto.Request;
import no.flette.grid.rpc.ProtocolVersion;
import no.flette.grid.rpc.RefusingHandler;
import no.flette.grid.rpc.RpcChannel;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.ServerInfo;
import no.flette.platform.EventLoop;
import no.flette.platform.fs.FileSystems;
import no.flette.platform.net.NettyNetwork;

/** Sends a request to a server with a node's key, without the checks that the daemon makes. */
final class DirectRequests {
  private DirectRequests() {}

  /** Returns the message of the refusal by {@code server}, or "accepted". */
  static String sendRequest(
      Home home, ServerInfo server, FolderId folderId, Request.Builder request) throws IOException {
    Identity identity = Identity.loadIdentity(FileSystems.openRoot(home.directory()));
    CompletableFuture<String> result = new CompletableFuture<>();
    Request hello =
        Request.newBuilder()
            .setHello(Hello.newBuilder().setProtocolVersion(ProtocolVersion.CURRENT))
            .build();
    try (EventLoop loop = new EventLoop("test", result::completeExceptionally);
        NettyNetwork network = new NettyNetwork(loop, identity.toTlsCredentials())) {
      loop.execute(() ->
          loop.observeFuture(
              network
                  .connectToPeer(server.address(), server.fingerprint())
                  .thenCompose(connection -> {
                    RpcChannel channel =
                        new RpcChannel(
                            loop.createEnvironment(),
                            connection,
                            new RefusingHandler("not a server"));
                    channel.startChannel();
                    return channel
                        .sendRequest(hello)
                        .thenCompose(_ ->
                            channel.sendRequest(request.setFolderId(folderId.value()).build()));
                  }),
              _ -> result.complete("accepted"),
              error -> result.complete(error.getMessage())));
      return result.join();
    }
  }
}
