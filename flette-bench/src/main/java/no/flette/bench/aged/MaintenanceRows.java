package no.flette.bench.aged;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import no.flette.bench.row.Figures;
import no.flette.cli.home.NodeKind;
import no.flette.testkit.process.ClusterDevice;
import no.flette.testkit.process.ClusterNode;

/** G3 and G5: the background work of an aged grid. */
record MaintenanceRows(Grid grid) {
  private static final int OFFICE_SAVES_PER_SECOND = 14;
  private static final int REFERENCE_SAVE_COUNT = 280;
  private static final Duration SHORT_RETENTION = Duration.ofSeconds(8);
  private static final Duration IDLE_PERIOD = Duration.ofSeconds(3);
  private static final double IDLE_CPU_MILLIS_PER_SERVER = 30;

  /** Wipes a server twice: on an idle grid for the costs per commit, and then during saves. */
  Figures measureWipe() throws IOException {
    List<ClusterNode> servers = grid.getServers();
    Grid.ServerRow before = grid.readStatus().getFirst();
    Figures figures = describeServer(before);
    UsageMeter peerMeter = new UsageMeter(grid, servers.subList(1, servers.size()));
    wipeServer(servers.getFirst());
    UsageMeter ownMeter = new UsageMeter(grid, servers.subList(0, 1));
    grid.waitUntil(
        "the server has recovered",
        () -> List.of("REPAIRING", "READY").contains(grid.readStatus().getFirst().state()));
    figures.addFigure("recovered_s", peerMeter.getElapsedSeconds());
    grid.waitUntilReady();
    figures.addFigure("repaired_s", peerMeter.getElapsedSeconds());
    peerMeter.addUnitCosts(figures, "peers", before.commitCount());
    ownMeter.addUnitCosts(figures, "own", before.commitCount());

    List<ClusterDevice> writers = LoadRows.startWarmWriters(grid);
    SaveLoop reference = LoadRows.createOrdinarySaves(grid, writers);
    reference.runSaves(REFERENCE_SAVE_COUNT, OFFICE_SAVES_PER_SECOND);
    SaveLoop loop = LoadRows.createOrdinarySaves(grid, writers);
    wipeServer(servers.getFirst());
    UsageMeter meter = new UsageMeter(grid, servers);
    loop.runSavesDuring(OFFICE_SAVES_PER_SECOND, grid::waitUntilReady);
    figures.addFigure("repaired_during_saves_s", meter.getElapsedSeconds());
    return loop.addLatencies(reference.addLatencies(figures, "save"), "save_during_repair");
  }

  Figures measureLoss() throws IOException {
    Grid.ServerRow lost = grid.readStatus().getLast();
    List<ClusterNode> servers = grid.getServers();
    UsageMeter meter = new UsageMeter(grid, servers.subList(0, servers.size() - 1));
    grid.removeLastServer();
    grid.waitUntilReady();
    return meter.addUnitCosts(
        describeServer(lost).addFigure("repaired_s", meter.getElapsedSeconds()),
        "servers",
        lost.commitCount());
  }

  /** Expires the whole history, and then a second base that differs by one file per writer. */
  Figures measureBases() throws IOException {
    List<ClusterDevice> writers = LoadRows.startWarmWriters(grid);
    int serverCount = grid.getServers().size();
    Figures figures = new Figures().addFigure("commits", (double) grid.countCommits());
    UsageMeter firstMeter = new UsageMeter(grid, grid.getServers());
    for (String folder : grid.getFolders()) {
      grid.runAsAdministrator(
          List.of("admin", "set-retention", "--force"),
          List.of(folder, SHORT_RETENTION.toSeconds() + "s"));
    }
    waitUntilTruncated();
    figures.addFigure("first_base_s", firstMeter.getElapsedSeconds());
    firstMeter.addUnitCosts(figures, "first_base", serverCount);
    UsageMeter nextMeter = new UsageMeter(grid, grid.getServers());
    new SaveLoop(grid, writers, grid.getFolders(), Aging.SAVE_BYTES)
        .runSaves(2L * grid.getFolders().size(), SaveLoop.UNLIMITED_RATE);
    waitUntilTruncated();
    return nextMeter.addUnitCosts(figures, "next_base", serverCount);
  }

  Figures measureScrub() throws IOException {
    ClusterNode server = grid.getServers().getFirst();
    Grid.ServerRow row = grid.readStatus().getFirst();
    server.stopDaemon();
    Files.writeString(
        server.getHome().getConfigFile(NodeKind.SERVER),
        "scrub_interval = 1s\n",
        StandardOpenOption.APPEND);
    server.startDaemon();
    grid.getDisks().throttleProcess(server);
    UsageMeter meter = new UsageMeter(grid, List.of(server));
    grid.waitUntil("the scrub ends", () -> server.readLog().contains("Scrubbed all shares"));
    return meter.addUnitCosts(
        describeServer(row).addFigure("scrub_s", meter.getElapsedSeconds()),
        "scrub",
        row.commitCount());
  }

  private static Figures describeServer(Grid.ServerRow row) {
    return new Figures()
        .addFigure("server_commits", (double) row.commitCount())
        .addFigure("share_mb", row.shareBytes() / 1e6);
  }

  /** Keeps the data directory, which may be a mount point. */
  private void wipeServer(ClusterNode server) throws IOException {
    server.killDaemon();
    Disks.runProgram("find", server.getStorageDirectory().toString(), "-mindepth", "1", "-delete");
    server.startDaemon();
    grid.getDisks().throttleProcess(server);
  }

  /** No status shows the end of collection and compaction, so this waits for idle servers. */
  private void waitUntilTruncated() throws IOException {
    grid.waitUntil("the log is truncated", () -> grid.countCommits() == 0);
    grid.waitUntil(
        "the servers are idle",
        () -> {
          UsageMeter meter = new UsageMeter(grid, grid.getServers());
          Grid.sleepFor(IDLE_PERIOD);
          return meter.readCpuMillis() < IDLE_CPU_MILLIS_PER_SERVER * grid.getServers().size();
        });
  }
}
