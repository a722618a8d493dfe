package no.flette.testkit.checker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import no.flette.cli.cluster.ClusterLayout;
import no.flette.cli.home.Durations;
import no.flette.cli.home.ServerSettings;
import no.flette.platform.net.Address;
import no.flette.testkit.process.CommandResult;

/** The directory of one run: its plan, its cluster and, by default, its records. */
record RunDirectory(Path path) {
  static final String LOOPBACK_HOST = "127.0.0.1";

  Path getClusterDirectory() {
    return path.resolve("cluster");
  }

  Path getRecordDirectory() {
    return path.resolve("records");
  }

  Plan readPlan() throws IOException {
    return Plan.readPlan(path);
  }

  /** Creates a cluster whose servers are reached through each node's {@link PartitionProxy}. */
  void createCluster(Plan plan, Duration repairAfter) throws IOException {
    Files.createDirectories(path);
    CommandResult.runFlette(
            "cluster",
            "init",
            getClusterDirectory().toString(),
            "--servers=" + plan.serverCount(),
            "--devices=" + (plan.deviceCount() + 1),
            "--folders=" + Plan.FOLDER_NAME,
            "--server-hosts=" + PartitionProxy.HOST_NAME,
            "--base-port=" + plan.basePort(),
            "--retention=" + Durations.formatDuration(Duration.ofMillis(plan.retentionMillis())))
        .requireSuccess();
    String listenHost =
        plan.serverHosts().equals(List.of(LOOPBACK_HOST)) ? LOOPBACK_HOST : "0.0.0.0";
    ClusterLayout layout = new ClusterLayout(getClusterDirectory());
    for (int index = 0; index < plan.serverCount(); index++) {
      new ServerSettings(new Address(listenHost, plan.getServerPort(index)), repairAfter)
          .writeSettings(layout.getServer(index).home());
    }
    plan.writePlan(path);
  }
}
