package no.flette.cli.setup;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import no.flette.cli.api.Deadline;
import no.flette.cli.api.LoopBridge;
import no.flette.cli.home.Home;
import no.flette.grid.client.GridClient;
import no.flette.grid.inspect.GridInspector;
import no.flette.grid.rpc.MembershipExchange;
import no.flette.grid.trust.Administrator;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.MembershipStore;
import no.flette.grid.trust.ServerInfo;
import no.flette.platform.Environment;
import no.flette.platform.EventLoop;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.FileSystems;
import no.flette.platform.net.NettyNetwork;
import org.jspecify.annotations.Nullable;

/** An event loop and a network on which a command talks to the servers, with a home's identity. */
public final class GridConnection implements Closeable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

  private final Identity identity;
  private final CommandLoop loop;
  private final NettyNetwork network;
  private final MembershipStore store;

  /**
   * Works on a copy of the membership in memory, because a daemon may own the home's file. The copy
   * omits an administrator's offline changes.
   */
  public GridConnection(Home home) throws IOException {
    if (!Files.exists(home.directory().resolve(Identity.FILE_NAME))) {
      throw new IOException(home + " is not the home of a server, a device or an administrator");
    }
    FileSystem homeFiles = FileSystems.openRoot(home.directory());
    identity = Identity.loadIdentity(homeFiles);
    Membership membership =
        MembershipStore.loadMembership(homeFiles)
            .omitStatements(OfflineChanges.loadChanges(home).listStatementIds());
    loop = new CommandLoop();
    EventLoop eventLoop = loop.getEventLoop();
    network = new NettyNetwork(eventLoop, identity.toTlsCredentials());
    store = MembershipStore.createMemoryStore(eventLoop, membership);
  }

  public Identity getIdentity() {
    return identity;
  }

  public Membership getMembership() {
    return store.getMembership();
  }

  public void mergeMembership(Membership membership) throws IOException {
    runOperation(() -> store.mergeStatements(membership.listStatements()));
  }

  /** Fetches statements from, and publishes them to, each server not in {@code knownFailures}. */
  public MembershipExchange.Result exchangeStatements(Map<ServerInfo, String> knownFailures)
      throws IOException {
    return runOperation(() -> createExchange().exchangeStatements(knownFailures));
  }

  MembershipExchange.Result exchangeWithServers(List<ServerInfo> servers) throws IOException {
    return runOperation(() -> createExchange().exchangeWithServers(servers));
  }

  private MembershipExchange createExchange() {
    return new MembershipExchange(createEnvironment(), network, identity.getFingerprint(), store);
  }

  public <T> T runInspection(Function<GridInspector, CompletableFuture<T>> inspection)
      throws IOException {
    GridInspector inspector = new GridInspector(createEnvironment(), network, identity, store);
    return runOperation(() -> inspection.apply(inspector));
  }

  /** Returns a sentence for an exchange that reached no server, or too few. */
  public static String describeFailure(MembershipExchange.Result result) {
    return describeFailure(
        result.reachedServers().isEmpty()
            ? "no server was reached"
            : "only %d servers were reached, which is no majority"
                .formatted(result.reachedServers().size()),
        result);
  }

  /** Returns {@code summary} with the cause for the first server. */
  static String describeFailure(String summary, MembershipExchange.Result result) {
    return result.failures().entrySet().stream()
        .min(Comparator.comparingInt(failure -> failure.getKey().number()))
        .map(failure ->
            "%s (%d tried; server %d: %s)"
                .formatted(
                    summary,
                    result.failures().size() + result.reachedServers().size(),
                    failure.getKey().number(),
                    failure.getValue()))
        .orElse("the grid has no servers yet");
  }

  @Override
  public void close() throws IOException {
    network.close();
    loop.close();
  }

  /** Like {@link #openClient}, and waits for the servers that {@code exchange} has reached. */
  GridClient connectClient(
      @Nullable Administrator administrator, MembershipExchange.Result exchange)
      throws IOException {
    GridClient client = openClient(administrator);
    new Deadline(CONNECT_TIMEOUT)
        .pollUntil(() ->
            runOperation(() -> CompletableFuture.completedFuture(client.getReachableServerCount()))
                >= exchange.reachedServers().size());
    return client;
  }

  /** Returns an online client, whose connections end with this object. */
  GridClient openClient(@Nullable Administrator administrator) throws IOException {
    return runOperation(() -> {
      GridClient client =
          new GridClient(createEnvironment(), network, identity, administrator, store);
      client.setOnline(true);
      return CompletableFuture.completedFuture(client);
    });
  }

  <T extends @Nullable Object> T runOperation(LoopBridge.Operation<CompletableFuture<T>> operation)
      throws IOException {
    return loop.runOperation(operation);
  }

  Environment createEnvironment() {
    return loop.getEventLoop().createEnvironment();
  }
}
