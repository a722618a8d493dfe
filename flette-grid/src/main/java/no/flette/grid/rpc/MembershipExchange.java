package no.flette.grid.rpc;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import no.flette.grid.placement.Placement;
import no.flette.grid.trust.MembershipStore;
import no.flette.grid.trust.ServerInfo;
import no.flette.platform.Environment;
import no.flette.platform.Scheduler;
import no.flette.platform.net.Fingerprint;
import no.flette.platform.net.Network;

/**
 * Exchanges statements once with each server, including the servers that the exchange itself adds
 * to the membership. Confined to the event loop.
 */
public final class MembershipExchange {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

  /** A server whose disk is stalled sends heartbeats, and never confirms a statement. */
  private static final Duration EXCHANGE_TIMEOUT = Duration.ofSeconds(15);

  /**
   * The outcome of one exchange.
   *
   * @param reachedServers each durably holds the statements that the store held at the start
   * @param failures the cause for every other server that was tried
   */
  public record Result(List<ServerInfo> reachedServers, Map<ServerInfo, String> failures) {
    /**
     * Returns whether any 10 servers include a reached one. A save that is acknowledged under a
     * statement needs 10, so the exchange then has every such statement.
     */
    public boolean hasQuorum() {
      return failures.size() < Placement.HOLDER_COUNT;
    }

    /** Two such exchanges share a server, so the later one has the statements of the earlier. */
    public boolean hasMajority() {
      return failures.isEmpty() || reachedServers.size() > failures.size();
    }
  }

  private final Environment environment;
  private final Scheduler scheduler;
  private final Network network;
  private final Fingerprint self;
  private final MembershipStore store;

  public MembershipExchange(
      Environment environment, Network network, Fingerprint self, MembershipStore store) {
    this.environment = environment;
    this.scheduler = environment.scheduler();
    this.network = network;
    this.self = self;
    this.store = store;
  }

  /** Tries every server that is not a key of {@code knownFailures}. Never fails. */
  public CompletableFuture<Result> exchangeStatements(Map<ServerInfo, String> knownFailures) {
    return tryRemainingServers(new Result(new ArrayList<>(), new LinkedHashMap<>(knownFailures)));
  }

  /** Tries only {@code servers}, whose addresses need not be those in the store. Never fails. */
  public CompletableFuture<Result> exchangeWithServers(List<ServerInfo> servers) {
    Result result = new Result(new ArrayList<>(), new LinkedHashMap<>());
    return CompletableFuture.allOf(
            servers.stream()
                .map(server -> tryServer(server, result))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> result);
  }

  private CompletableFuture<Result> tryRemainingServers(Result result) {
    List<ServerInfo> servers = store.getMembership().listServers();
    result.reachedServers().retainAll(servers);
    result.failures().keySet().retainAll(servers);
    CompletableFuture<?>[] attempts =
        servers.stream()
            .filter(server -> !result.reachedServers().contains(server))
            .filter(server -> !result.failures().containsKey(server))
            .map(server -> tryServer(server, result))
            .toArray(CompletableFuture<?>[]::new);
    return attempts.length == 0
        ? CompletableFuture.completedFuture(result)
        : CompletableFuture.allOf(attempts).thenCompose(_ -> tryRemainingServers(result));
  }

  private CompletableFuture<Void> tryServer(ServerInfo server, Result result) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    scheduler.observeFuture(
        connectToServer(server).thenCompose(this::synchronizeAndClose),
        _ -> {
          result.reachedServers().add(server);
          done.complete(null);
        },
        error -> {
          result.failures().put(server, Objects.toString(error.getMessage(), error.toString()));
          done.complete(null);
        });
    return done;
  }

  private CompletableFuture<RpcChannel> connectToServer(ServerInfo server) {
    CompletableFuture<RpcChannel> connected = new CompletableFuture<>();
    Scheduler.Timer timer =
        scheduler.scheduleTask(
            CONNECT_TIMEOUT,
            () ->
                connected.completeExceptionally(
                    new IOException("no answer within " + CONNECT_TIMEOUT.toSeconds() + " s")));
    scheduler.observeFuture(
        network.connectToPeer(server.address(), server.fingerprint()),
        connection -> {
          RpcChannel channel =
              new RpcChannel(
                  environment, connection, new RefusingHandler("a client serves no requests"));
          channel.startChannel();
          if (!connected.complete(channel)) {
            channel.close(new IOException("the connection opened after its timeout"));
          }
        },
        connected::completeExceptionally);
    return connected.whenComplete((_, _) -> timer.cancel());
  }

  private CompletableFuture<Void> synchronizeAndClose(RpcChannel channel) {
    CompletableFuture<Void> exchange = Gossip.synchronizeMembership(channel, store, self);
    scheduleTimeout(channel, exchange);
    return exchange.whenComplete(
        (_, _) -> channel.close(new IOException("the exchange has ended")));
  }

  /** The timeout starts again if statements were arriving from any server meanwhile. */
  private void scheduleTimeout(RpcChannel channel, CompletableFuture<Void> exchange) {
    long progressCount = store.getFetchQueue().getProgressCount();
    Scheduler.Timer timer =
        scheduler.scheduleTask(
            EXCHANGE_TIMEOUT,
            () -> {
              if (store.getFetchQueue().getProgressCount() == progressCount) {
                channel.close(
                    new IOException(
                        "no confirmation within " + EXCHANGE_TIMEOUT.toSeconds() + " s"));
              } else {
                scheduleTimeout(channel, exchange);
              }
            });
    var _ = exchange.whenComplete((_, _) -> timer.cancel());
  }
}
