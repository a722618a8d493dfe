package no.flette.testkit.grid;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import no.flette.cli.api.Deadline;
import no.flette.cli.api.LoopBridge;
import no.flette.core.Content;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import no.flette.grid.FolderId;
import no.flette.grid.client.GridClient;
import no.flette.grid.history.FileScope;
import no.flette.grid.history.RecentChanges;
import no.flette.grid.log.FolderLog;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.MembershipStore;
import no.flette.platform.EventLoop;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.FileSystems;
import no.flette.platform.net.NettyNetwork;
import no.flette.testkit.process.ClusterDevice;
import no.flette.testkit.process.ProcessCluster;

/**
 * Fills one folder's log on real server processes, and times searches of it. The arguments are the
 * cluster's directory, the server count and the number of records to add.
 */
public final class HistoryBenchmark {
  private static final int WRITER_COUNT = 64;
  private static final int RECORDS_PER_SEGMENT = 2;
  private static final int CONTEXT_REPLICA_COUNT = 130;
  private static final int PATH_COUNT = 130_000;

  private final EventLoop loop = new EventLoop("client", Throwable::printStackTrace);
  private final SplittableRandom random;
  private final GridClient client;
  private final FolderId folderId;

  private HistoryBenchmark(ClusterDevice device, int seed) throws IOException {
    random = new SplittableRandom(seed);
    FileSystem home = FileSystems.openRoot(device.getHome().directory());
    Identity identity = Identity.loadIdentity(home);
    MembershipStore membership = MembershipStore.openStore(loop, home);
    NettyNetwork network = new NettyNetwork(loop, identity.toTlsCredentials());
    folderId = membership.getMembership().listFolders().getFirst().id();
    LoopBridge bridge = new LoopBridge(loop);
    client =
        bridge.runOperation(() -> {
          GridClient created =
              new GridClient(loop.createEnvironment(), network, identity, membership);
          created.setOnline(true);
          return created;
        });
    int serverCount = membership.getMembership().listServers().size();
    new Deadline(Duration.ofMinutes(1))
        .pollUntil(() -> bridge.runOperation(client::getReachableServerCount) == serverCount);
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    int segmentCount = Integer.parseInt(arguments[2]) / RECORDS_PER_SEGMENT / WRITER_COUNT;
    int serverCount = Integer.parseInt(arguments[1]);
    try (ProcessCluster cluster =
        Files.exists(directory)
            ? ProcessCluster.openCluster(directory, serverCount, WRITER_COUNT)
            : ProcessCluster.createCluster(directory, serverCount, WRITER_COUNT, "a")) {
      ProcessCluster.startNodes(cluster.getServers());
      List<HistoryBenchmark> clients = new ArrayList<>();
      for (ClusterDevice device :
          cluster.getDevices().subList(0, segmentCount == 0 ? 1 : WRITER_COUNT)) {
        clients.add(new HistoryBenchmark(device, clients.size()));
      }
      measureOperation(
          "write",
          () ->
              CompletableFuture.allOf(
                      clients.stream()
                          .map(writer -> writer.startWriting(segmentCount))
                          .toArray(CompletableFuture<?>[]::new))
                  .thenApply(_ -> segmentCount * WRITER_COUNT + " segments"));
      for (int round = 0; round < 3; round++) {
        for (String path : List.of(getPath(round), "site" + round + "/part0", "site" + round, "")) {
          measureOperation("search '" + path + "'", () -> clients.getFirst().searchPath(path));
        }
      }
    }

    System.exit(0);
  }

  private static void measureOperation(String name, Supplier<CompletableFuture<String>> operation) {
    long startNanos = System.nanoTime();
    String result = operation.get().join();
    System.out.printf("%s: %.2f s, %s%n", name, (System.nanoTime() - startNanos) / 1e9, result);
  }

  private static String getPath(int index) {
    return "site%d/part%d/plan%d.dwg".formatted(index % 20, index / 20 % 50, index / 1000);
  }

  private CompletableFuture<String> searchPath(String path) {

    return new LoopBridge(loop)
        .startOperation(() ->
            RecentChanges.readChanges(
                client.openSearch(folderId), new FileScope(path), 1000, () -> false))
        .thenApply(result ->
            result.changes().size() + result.omittedCount() + " changes " + result.problems());
  }

  private CompletableFuture<Void> startWriting(int segmentCount) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    DotSet context =
        DotSet.ofIntervals(
            LongStream.range(0, CONTEXT_REPLICA_COUNT)
                .mapToObj(_ -> new DotSet.Interval(random.nextLong(), 1, random.nextInt(1, 9000)))
                .toList());
    loop.execute(() -> writeSegments(context, segmentCount, done));
    return done;
  }

  private void writeSegments(DotSet context, int remainingCount, CompletableFuture<Void> done) {
    if (remainingCount == 0) {
      done.complete(null);
      return;
    }
    Item item = new Item.File(Content.EMPTY, 0, false);
    List<LogRecord> records =
        random
            .ints(0, PATH_COUNT)
            .distinct()
            .limit(RECORDS_PER_SEGMENT)
            .mapToObj(index -> TestClient.createRecord(getPath(index), item))
            .toList();
    FolderLog log = client.openLog(folderId);
    loop.observeFuture(
        log.prepareSegment(Lane.BULK, context, records, List.of())
            .thenCompose(prepared -> log.publishCommit(prepared.commit())),
        _ -> writeSegments(context, remainingCount - 1, done),
        _ ->
            loop.scheduleTask(
                Duration.ofSeconds(1), () -> writeSegments(context, remainingCount, done)));
  }
}
