package no.flette.bench.office;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import no.flette.bench.row.ServerFault;
import no.flette.bench.system.Link;
import no.flette.testkit.process.TestFiles;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The options that size the office and its workloads. */
final class OfficeSize {
  static final int HOLDER_COUNT = 10;

  @Option(names = "--small", description = "For 4 cores: use the defaults in parentheses below.")
  private boolean isSmall;

  @Option(names = "--servers", description = "Default: 30 (12).")
  private @Nullable Integer serverCount;

  @Option(names = "--devices", description = "Devices in the office. Default: 7 (3).")
  private @Nullable Integer deviceCount;

  @Option(names = "--readers", description = "Readers in R9 and R9I. Default: 26 (6).")
  private @Nullable Integer readerCount;

  @Option(names = "--mbit", description = "The rate of each office link. Default: 1000 (100).")
  private @Nullable Integer officeMegabits;

  @Option(names = "--import-files", description = "Files per import. Default: 50000 (1250).")
  private @Nullable Integer importFileCount;

  @Option(names = "--scale", description = "Multiplies sizes above 1 MB. Default: 1 (0.1).")
  private @Nullable Double scale;

  @Option(names = "--saves", description = "Saves of each file above 1 MB. Default: 3 (2).")
  private @Nullable Integer largeSaveCount;

  @Option(names = "--rate", description = "Ordinary saves per second. Default: 14 (7).")
  private @Nullable Double savesPerSecond;

  @Option(names = "--link", description = "A site's rate and round trip. Default: 20mbit,0ms.")
  private Link siteLink = Link.parseLink("20mbit,0ms");

  @Option(
      names = "--fault",
      split = ",",
      description = "R1F's faults, given to its servers in turn. Default: kill,suspend,cut.")
  private List<ServerFault> faults = List.of(ServerFault.values());

  @Option(names = "--profile", description = "Show where the time of an import goes. Not with R1F.")
  boolean isProfiled;

  void checkOptions(CommandLine commandLine, boolean hasFaults) {
    checkRange(commandLine, "--servers", getServerCount(), HOLDER_COUNT + (hasFaults ? 1 : 0), 255);
    if (isProfiled && hasFaults) {
      throw new ParameterException(
          commandLine, "--profile cannot sample the failed servers of R1F");
    }
    checkRange(commandLine, "--devices", getDeviceCount(), 2, 200);
    checkRange(commandLine, "--readers", getReaderCount(), 1, 200);
    checkRange(commandLine, "--mbit", getOfficeMegabits(), 1, 100_000);
    checkRange(commandLine, "--import-files", getImportFileCount(), 100, 1_000_000);
    checkRange(commandLine, "--scale", getScale(), 0.01, 10);
    checkRange(commandLine, "--saves", getLargeSaveCount(), 1, 100);
    checkRange(commandLine, "--rate", getSavesPerSecond(), 0.1, 1000);
  }

  int getServerCount() {
    return selectValue(serverCount, 30, 12);
  }

  int getDeviceCount() {
    return selectValue(deviceCount, 7, 3);
  }

  int getReaderCount() {
    return selectValue(readerCount, 26, 6);
  }

  int getImportFileCount() {
    return selectValue(importFileCount, TestFiles.IMPORT_FILE_COUNT, 1250);
  }

  int getLargeSaveCount() {
    return selectValue(largeSaveCount, 3, 2);
  }

  double getSavesPerSecond() {
    return selectValue(savesPerSecond, 14.0, 7.0);
  }

  Link getOfficeLink() {
    return new Link(getOfficeMegabits() * 1e6 / Byte.SIZE, Duration.ZERO);
  }

  Link getSiteLink() {
    return siteLink;
  }

  List<ServerFault> getFaults() {
    return faults;
  }

  long scaleCount(long count) {
    return Math.round(count * getScale());
  }

  @Override
  public String toString() {
    return "%d servers, %d devices, %d Mbit/s, site %.0f Mbit/s %d ms, %d files, scale %s"
        .formatted(
            getServerCount(),
            getDeviceCount(),
            getOfficeMegabits(),
            siteLink.bytesPerSecond() * Byte.SIZE / 1e6,
            siteLink.roundTrip().toMillis(),
            getImportFileCount(),
            getScale());
  }

  private int getOfficeMegabits() {
    return selectValue(officeMegabits, 1000, 100);
  }

  private double getScale() {
    return selectValue(scale, 1.0, 0.1);
  }

  private <T> T selectValue(@Nullable T option, T fullValue, T smallValue) {
    return Objects.requireNonNullElse(option, isSmall ? smallValue : fullValue);
  }

  private static void checkRange(
      CommandLine commandLine, String option, double value, Number minimum, Number maximum) {
    if (!(value >= minimum.doubleValue() && value <= maximum.doubleValue())) {
      throw new ParameterException(
          commandLine, "%s must be from %s to %s".formatted(option, minimum, maximum));
    }
  }
}
