package no.flette.testkit.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import no.flette.cli.api.LocalApiClient;
import no.flette.cli.api.LoopBridge;
import no.flette.core.Change;
import no.flette.core.ChunkRef;
import no.flette.core.CommittedSegment;
import no.flette.core.Content;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.LegacyRecords;
import no.flette.core.LogRecord;
import no.flette.core.PackId;
import no.flette.core.PackRange;
import no.flette.core.Segment;
import no.flette.core.ServerSet;
import no.flette.device.Device;
import no.flette.device.history.SegmentDeletes;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.migration.IndexMigration;
import no.flette.device.index.rows.DeletedPath;
import no.flette.device.work.QueueBudgets;
import no.flette.grid.FolderId;
import no.flette.grid.trust.MembershipStore;
import no.flette.platform.EventLoop;
import no.flette.platform.Lane;
import no.flette.platform.SystemClock;
import no.flette.platform.fs.FileSystems;
import no.flette.platform.store.SqliteStore;

/**
 * Times the web page, in Chromium, and its requests on a paused device with a generated index of 2
 * million files and 10,000 conflicts. No file is downloaded, so the install queue is full, and
 * 100,000 local files wait in the upload queue. The argument is a new directory;
 * journal/web-page.md has the results.
 */
public final class PageBenchmark {
  private static final int FILE_COUNT = 2_000_000;
  private static final int CONFLICT_COUNT = 10_000;
  private static final int QUEUED_COUNT = 100_000;
  private static final int DIRECTORY_FILE_COUNT = 100_000;
  private static final int SEGMENT_RECORD_COUNT = 2000;
  private static final int REQUEST_COUNT = 21;
  private static final ServerSet HOLDERS = new ServerSet(List.of(0, 1, 2, 3, 4, 5, 6, 7, 8, 9));

  /** A replica whose ID is its {@code fileCount}. It deletes if {@code deletedDots} has any. */
  record Writer(int fileCount, IntFunction<String> formatPath, DotSet deletedDots) {}

  private PageBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    try (ProcessCluster cluster = ProcessCluster.createCluster(Path.of(arguments[0]), 10, 1, "a")) {
      ClusterDevice device = cluster.getDevice(0);
      generateIndex(
          cluster,
          List.of(
              new Writer(FILE_COUNT, PageBenchmark::formatPath, DotSet.EMPTY),
              new Writer(
                  CONFLICT_COUNT,
                  index -> formatPath(index * (FILE_COUNT / CONFLICT_COUNT)),
                  DotSet.EMPTY)));
      for (int index = 0; index < QUEUED_COUNT; index++) {
        Files.writeString(device.getRoot("a").resolve("local-" + index), "queued");
      }
      device.startDaemon();
      cluster.waitUntil(
          "the local files are queued",
          Duration.ofMinutes(10),
          () -> device.getClient().getStatus().folders().get("a").queuedCount() >= QUEUED_COUNT);
      System.out.println(device.getClient().getStatus().folders().get("a"));
      String lateConflict = formatPath(FILE_COUNT * 9 / 10);
      timeRequest(device, "status", Map.of());
      timeRequest(device, "metrics", Map.of());
      timeRequest(device, "folder/activity", Map.of("folder", "a"));
      timeRequest(device, "folder/conflicts", Map.of("folder", "a", "after", lateConflict));
      timeRequest(
          device,
          "folder/directory",
          Map.of("folder", "a", "path", "project-18", "after", lateConflict));
      timeRequest(device, "conflicts", Map.of());
      timePage(device);
    }
  }

  private static void timePage(ClusterDevice device) throws IOException {
    Path script =
        Path.of(System.getProperty("flette.launcher"), "../../flette-cli/src/test/js/time-page.js");
    String link = device.runFlette("ui", "--no-browser").requireSuccess().strip();
    System.out.print(
        CommandResult.runCommand(
                new ProcessBuilder("node", script.normalize().toString(), link, "a", "project-18"))
            .requireSuccess());
  }

  /** Leaves the first device paused and stopped. */
  static void generateIndex(ProcessCluster cluster, List<Writer> writers) throws IOException {
    ClusterDevice device = cluster.getDevice(0);
    device.startDaemon();
    device.getClient().setPaused(true);
    cluster.waitUntil(
        "the folder is open",
        Duration.ofMinutes(1),
        () -> Files.exists(device.getRoot("a").resolve(".flette")));
    device.stopDaemon();
    FolderId folderId =
        MembershipStore.loadMembership(FileSystems.openRoot(device.getHome().directory()))
            .listFolders()
            .getFirst()
            .id();
    try (EventLoop eventLoop = new EventLoop("generator", Throwable::printStackTrace)) {
      LoopBridge loop = new LoopBridge(eventLoop);
      FolderIndex index =
          loop.runOperation(() ->
              new FolderIndex(
                  eventLoop,
                  SqliteStore.createFactory(device.getStorageDirectory())
                      .openStore(Device.getStoreName(folderId)),
                  QueueBudgets.createDefault().cachedEntries(),
                  IndexMigration.createMigration(new SystemClock())));
      for (Writer writer : writers) {
        for (int first = 0; first < writer.fileCount(); first += SEGMENT_RECORD_COUNT) {
          CommittedSegment segment = createSegment(writer, first);
          loop.runAsyncOperation(() -> {
            List<DeletedPath> deletes = SegmentDeletes.listDeletes(segment, index);
            if (!deletes.isEmpty()) {
              index.getDeleteTable().addDeletes(deletes, 0);
            }
            index.mergeSegment(segment, _ -> {});
            return index.getTransactions().syncStore(Lane.BULK);
          });
        }
      }
      loop.runOperation(() -> {
        eventLoop.close();
        index.close();
        return index;
      });
    }
  }

  private static CommittedSegment createSegment(Writer writer, int first) {
    int fileCount = writer.fileCount();
    List<LogRecord> records = new ArrayList<>();
    for (int index = first; index < first + SEGMENT_RECORD_COUNT; index++) {
      Hash hash = new Hash(fileCount, index, 0, 0);
      ChunkRef chunk =
          new ChunkRef(new PackRange(new PackId(fileCount, index), 0, 1400), 0, 4096, hash);
      Item item = new Item.File(new Content(4096, hash, List.of(chunk), List.of()), 0, false);
      String path = writer.formatPath().apply(index);
      records.add(
          new LogRecord(
              LegacyRecords.createChain(FileId.ofRandom(path, 1), path),
              writer.deletedDots().isEmpty() ? new Change.Save(item, 1) : new Change.Remove(false),
              System.currentTimeMillis(),
              true,
              DotSet.EMPTY,
              DotSet.EMPTY,
              DotSet.EMPTY,
              DotSet.EMPTY,
              null));
    }
    return new CommittedSegment(
        new Segment(new Dot(fileCount, first + 1L), writer.deletedDots(), records),
        "writer-" + fileCount,
        HOLDERS);
  }

  private static String formatPath(int index) {
    return "project-%02d/drawing-%07d.dwg".formatted(index / DIRECTORY_FILE_COUNT, index);
  }

  static void timeRequest(ClusterDevice device, String route, Map<String, String> parameters)
      throws IOException {
    LocalApiClient client = LocalApiClient.findInHome(device.getHome());
    double[] millis = new double[REQUEST_COUNT];
    for (int index = 0; index < REQUEST_COUNT; index++) {
      long startNanos = System.nanoTime();
      client.sendRequest("GET", route, parameters, Duration.ofMinutes(5), Object.class);
      millis[index] = (System.nanoTime() - startNanos) / 1e6;
    }
    double firstMillis = millis[0];
    Arrays.sort(millis);
    System.out.printf(
        "%-22s first %.1f ms, median %.1f ms, max %.1f ms%n",
        route, firstMillis, millis[REQUEST_COUNT / 2], millis[REQUEST_COUNT - 1]);
  }
}
