package no.flette.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import no.flette.cli.cluster.ClusterInitializer;
import no.flette.cli.cluster.ClusterLayout;
import no.flette.cli.cluster.ClusterSpec;
import no.flette.cli.cluster.FreePorts;
import no.flette.cli.cluster.LocalCluster;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "cluster",
    description = "Create, start and stop a cluster whose homes are in one directory.",
    subcommands = {ClusterCommand.Init.class, ClusterCommand.Up.class, ClusterCommand.Down.class})
final class ClusterCommand {
  private ClusterCommand() {}

  @SuppressWarnings("NullAway.Init") // picocli sets the fields.
  abstract static class DirectoryCommand extends BaseCommand {
    @Parameters(paramLabel = "DIR", description = "The cluster's directory.")
    Path directory;

    final ClusterLayout getLayout() {
      return new ClusterLayout(directory);
    }

    final void createCluster(ClusterSpec spec) throws IOException {
      ClusterInitializer.createCluster(getLayout(), spec);
      printLine(
          "created %s: servers %d (ports %d-%d), devices %d, folders %s"
              .formatted(
                  directory,
                  spec.serverCount(),
                  spec.basePort(),
                  spec.basePort() + spec.serverCount() - 1,
                  spec.deviceCount(),
                  String.join(",", spec.folderNames())));
    }
  }

  @Command(
      name = "init",
      sortOptions = false,
      description = {
        "Create keys, membership and configuration in a new or empty directory. Starts nothing.",
        "Each home under DIR can be copied to another path or machine before its first start."
      })
  static final class Init extends DirectoryCommand {
    @Option(
        names = "--servers",
        paramLabel = "N",
        description = "The number of servers, 10 to 255. Default: ${DEFAULT-VALUE}.")
    int serverCount = ClusterSpec.DEFAULT_SERVER_COUNT;

    @Option(
        names = "--devices",
        paramLabel = "M",
        description = "The number of devices. Default: ${DEFAULT-VALUE}.")
    int deviceCount = ClusterSpec.DEFAULT_DEVICE_COUNT;

    @Option(
        names = "--folders",
        paramLabel = "NAME",
        split = ",",
        description = "The names of the shared folders. Default: a.")
    List<String> folderNames = ClusterSpec.DEFAULT_FOLDER_NAMES;

    @Option(
        names = "--folders-per-device",
        paramLabel = "K",
        description = "Device j joins folders j..j+K-1, modulo the folder count. Default: all.")
    @Nullable Integer foldersPerDevice;

    @Option(
        names = "--base-port",
        paramLabel = "P",
        description = "Server i listens on port P+i. Default: a range that is free here now.")
    @Nullable Integer basePort;

    @Option(
        names = "--server-hosts",
        paramLabel = "HOST",
        split = ",",
        description = "Server i runs on host i modulo the host count. Default: 127.0.0.1.")
    List<String> serverHosts = ClusterSpec.DEFAULT_SERVER_HOSTS;

    @Option(
        names = "--server-sites",
        paramLabel = "SITE",
        split = ",",
        description = "Server i is at site i modulo the site count. Default: no sites.")
    List<String> serverSites = List.of();

    @Option(
        names = "--retention",
        paramLabel = "DURATION",
        description = "How long replaced versions stay restorable, in s, m, h or d. Default: 30d.")
    Duration retention = ClusterSpec.DEFAULT_RETENTION;

    @Option(
        names = "--repair-after",
        paramLabel = "DURATION",
        description = "How long a server is missing before its shares are rebuilt. Default: 1h.")
    Duration repairAfter = ClusterSpec.DEFAULT_REPAIR_AFTER;

    @Override
    void runCommand() throws IOException {
      createCluster(createSpec());
    }

    private ClusterSpec createSpec() throws IOException {
      try {
        return new ClusterSpec(
            serverCount,
            deviceCount,
            folderNames,
            Objects.requireNonNullElse(foldersPerDevice, folderNames.size()),
            basePort != null ? basePort : FreePorts.findRange(serverCount),
            serverHosts,
            serverSites,
            retention,
            repairAfter);
      } catch (IllegalArgumentException error) {
        throw createUsageError(String.valueOf(error.getMessage()));
      }
    }
  }

  @Command(
      name = "up",
      description = {
        "Start every node that is down in the background, and return when all are ready.",
        "Runs 'init' with its defaults if DIR is new. Each node logs to daemon.log in its home."
      })
  static final class Up extends DirectoryCommand {
    @Override
    void runCommand() throws IOException {
      ClusterLayout layout = getLayout();
      if (layout.isEmpty()) {
        createCluster(
            ClusterSpec.createLocal(
                ClusterSpec.DEFAULT_SERVER_COUNT,
                ClusterSpec.DEFAULT_DEVICE_COUNT,
                ClusterSpec.DEFAULT_FOLDER_NAMES));
      }
      int nodeCount = layout.listNodes().size();
      int startedCount;
      try (ProgressBar bar = createProgressBar()) {
        AtomicInteger readyCount = new AtomicInteger();
        bar.showProgress(0, nodeCount, "starting %d nodes".formatted(nodeCount));
        startedCount =
            new LocalCluster(layout)
                .startNodes(() -> {
                  int count = readyCount.incrementAndGet();
                  bar.showProgress(
                      count, nodeCount, "%d of %d nodes ready".formatted(count, nodeCount));
                });
      }
      printLine(
          "cluster ready: nodes %d, started now %d; the working copies are %s/devices/*/folders/*"
              .formatted(nodeCount, startedCount, directory));
    }
  }

  @Command(name = "down", description = "Stop every daemon that runs in a home under DIR.")
  static final class Down extends DirectoryCommand {
    @Override
    void runCommand() throws IOException {
      printLine("cluster down: nodes stopped " + new LocalCluster(getLayout()).stopNodes());
    }
  }
}
