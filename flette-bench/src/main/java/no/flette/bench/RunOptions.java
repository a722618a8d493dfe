package no.flette.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;
import no.flette.bench.system.FletteSystem;
import no.flette.bench.system.SyncSystem;
import no.flette.bench.system.SyncthingSystem;
import no.flette.bench.system.Topology;
import no.flette.cli.cluster.NodeProcess;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The options that select the systems, the seeds and the data directory of a benchmark. */
public final class RunOptions {
  static final String FLETTE = "flette";

  /** Creates a system's homes in {@code directory}, and starts nothing. */
  public interface SystemFactory {
    SyncSystem createSystem(Path directory, Topology topology) throws IOException;
  }

  @Option(names = "--seed", description = "The seed of the first run. Default: random.")
  private long firstSeed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Option(names = "--runs", description = "Runs per row, with consecutive seeds. Default: 1.")
  private int runCount = 1;

  @Option(names = "--flette", description = "A launcher to test; repeatable. Default: bin/flette.")
  private List<Path> launchers = List.of();

  @Option(names = "--syncthing", description = "Its executable; repeatable. Default: from PATH.")
  private List<Path> syncthingExecutables = List.of(Path.of("syncthing"));

  @Option(names = "--only-peer", description = "Do not run Flette.")
  private boolean isPeerOnly;

  @Option(names = "--keep", description = "Do not delete the data and logs.")
  private boolean keepsData;

  @Option(names = "--timeout", description = "The seconds that one wait may take. Default: 900.")
  private int timeoutSeconds = 900;

  public void checkOptions(CommandLine commandLine) {
    if (runCount <= 0 || timeoutSeconds <= 0) {
      throw new ParameterException(commandLine, "--runs and --timeout must be positive");
    }
  }

  public List<Long> listSeeds() {
    return LongStream.range(firstSeed, firstSeed + runCount).boxed().toList();
  }

  public boolean isPeerOnly() {
    return isPeerOnly;
  }

  public boolean keepsData() {
    return keepsData;
  }

  public Duration getTimeout() {
    return Duration.ofSeconds(timeoutSeconds);
  }

  /** Names the first launcher {@code flette}, and the others {@code flette-2} and so on. */
  public Map<String, SystemFactory> listFletteSystems() throws IOException {
    List<Path> paths =
        launchers.isEmpty() ? List.of(Path.of(NodeProcess.createCommand().getFirst())) : launchers;
    Map<String, SystemFactory> factoriesByName = new LinkedHashMap<>();
    for (Path path : isPeerOnly ? List.<Path>of() : paths) {
      factoriesByName.put(
          factoriesByName.isEmpty() ? FLETTE : FLETTE + "-" + (factoriesByName.size() + 1),
          (directory, topology) -> new FletteSystem(path.toAbsolutePath(), directory, topology));
    }
    return factoriesByName;
  }

  public Map<String, SystemFactory> listPeerSystems() throws IOException {
    Map<String, SystemFactory> factoriesByName = new LinkedHashMap<>();
    for (Path path : syncthingExecutables) {
      Path executable = path.getParent() == null ? path : path.toAbsolutePath();
      factoriesByName.put(
          "syncthing-" + SyncthingSystem.readVersion(executable),
          (directory, topology) -> new SyncthingSystem(executable, directory, topology));
    }
    return factoriesByName;
  }
}
