package no.flette.bench.row;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import no.flette.bench.workload.Trial;
import no.flette.cli.cluster.ClusterSpec;

/** The benchmarks. docs/benchmarks.md defines each one. */
public enum Row {
  S1,
  S1F,
  S1P,
  S1U,
  S1S,
  S1R,
  S1G,
  S1C,
  S2,
  S2E,
  S2H,
  S3,
  S4,
  S5,
  S5R,
  S5P,
  S5D,
  S5F,
  S6,
  S7,
  S7L,
  M3,
  M3F,
  C1,
  C2,
  ROOFLINE;

  /** The folder that every row has, and that imports go to. */
  public static final String MAIN_FOLDER = "a";

  public List<String> listFolders() {
    return switch (this) {
      case S1, S1F, S1P, S1U, S1S, S1R, S1G, S1C -> List.of(MAIN_FOLDER, "b");
      case M3F -> FirmRow.FOLDERS;
      case S7 -> List.of(MAIN_FOLDER, "b", "c");
      default -> List.of(MAIN_FOLDER);
    };
  }

  public Duration getRetention() {
    return this == S1G ? CompactionRow.RETENTION : ClusterSpec.DEFAULT_RETENTION;
  }

  public int getDefaultReaderCount() {
    return switch (this) {
      case S1, S1F, S1P, S1S, S1R, S1G, S1C, S2, S2E, S3 -> 3;
      default -> 1;
    };
  }

  /** Returns the size of a grid that keeps 10 servers during the row's fault. */
  public int getMinServerCount() {
    return switch (this) {
      case S1F, S1P -> 17;
      case S1S, S1R -> 13;
      case S5D -> 11;
      default -> 10;
    };
  }

  /** Returns whether a system without servers can run this row. */
  public boolean supportsPeer() {
    return switch (this) {
      case S1F, S1P, S1S, S1R, S1G, S2H, S5P, S5D, M3F, C1, C2, ROOFLINE -> false;
      default -> true;
    };
  }

  /** Returns whether the row reports the writer's traffic, which a proxy must then count. */
  public boolean countsTraffic() {
    return this == S5 || this == S5R || this == S5P || this == S5D;
  }

  /** Starts the system and runs the workload. The caller verifies the result. */
  public Figures measureTrial(Trial trial, Options options)
      throws IOException, InterruptedException {
    int deviceCount = trial.getTopology().deviceCount();
    trial.startDevices(this == S7L ? deviceCount - 1 : deviceCount);
    return switch (this) {
      case S1 -> SaveRows.measureDuringImport(trial, options, List.of());
      case S1F -> SaveRows.measureDuringImport(trial, options, List.of(ServerFault.KILL));
      case S1P -> SaveRows.measureDuringImport(trial, options, List.of(ServerFault.SUSPEND));
      case S1U -> TailLatencyRows.measureDuringUpload(trial, options);
      case S1S -> TailLatencyRows.measureWithSlowServers(trial, options);
      case S1R -> TailLatencyRows.measureDuringRepair(trial, options);
      case S1G -> CompactionRow.measureDuringCompaction(trial, options);
      case S1C -> TailLatencyRows.measureAfterColdStart(trial, options);
      case S2 -> SaveRows.measureInLargeFolder(trial, options);
      case S2E -> SaveRows.measureInSmallFolder(trial, options);
      case S2H -> PartialSaveRow.measurePartialSaves(trial, options);
      case S3 -> TransferRows.measureImport(trial, options);
      case S4 -> TransferRows.measureLargeFile(trial, options);
      case S5 -> TransferRows.measureSmallChanges(trial, options);
      case S5R -> RenameRows.measureTreeRename(trial, options);
      case S5P -> RenameRows.measureWithManyPlacements(trial, options);
      case S5D -> RenameRows.measureWithServerDown(trial, options);
      case S5F -> RenameRows.measureFlatDirectory(trial, options);
      case S6 -> RestartRows.measureRestart(trial, options);
      case S7 -> RestartRows.measureReturn(trial, options);
      case S7L -> RestartRows.measureFirstListing(trial, options);
      case M3 -> FootprintRow.measureFootprint(trial, options);
      case M3F -> FirmRow.measureFirm(trial, options);
      case C1 -> CommandRow.measureCommands(trial, options);
      case C2 -> AdministrationRow.measureAdministration(trial, options);
      case ROOFLINE -> throw new IllegalStateException("the roofline runs without a system");
    };
  }
}
