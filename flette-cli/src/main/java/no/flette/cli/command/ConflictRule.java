package no.flette.cli.command;

import java.io.IOException;
import java.util.List;
import java.util.LongSummaryStatistics;
import no.flette.device.DeviceApi.ConflictVersion;
import no.flette.grid.trust.Names;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code resolve} that select a version in each conflict. Exactly one is set. */
final class ConflictRule {
  @Option(names = "--keep-newest", description = "Keep the version that was saved last.")
  boolean keepsNewest;

  @Option(names = "--keep-oldest", description = "Keep the version that was saved first.")
  boolean keepsOldest;

  @Option(
      names = "--keep-device",
      paramLabel = "DEVICE",
      description = "Keep the version that this device saved.")
  @Nullable String deviceName;

  /** Fails unless the rule selects exactly one file. Versions with equal content share a file. */
  ConflictVersion selectVersion(List<ConflictVersion> versions) throws IOException {
    LongSummaryStatistics times =
        versions.stream().mapToLong(ConflictVersion::timeMillis).summaryStatistics();
    long timeMillis = keepsNewest ? times.getMax() : times.getMin();
    String author = deviceName == null ? null : Names.normalizeDeviceName(deviceName);
    List<ConflictVersion> matches =
        versions.stream()
            .filter(version ->
                author == null
                    ? version.timeMillis() == timeMillis
                    : version.device().equalsIgnoreCase(author))
            .toList();
    if (matches.isEmpty()) {
      throw new IOException("no version is by device '" + deviceName + "'");
    }
    if (matches.stream().map(ConflictVersion::file).distinct().count() > 1) {
      throw new IOException(matches.size() + " versions match the rule");
    }
    return matches.getFirst();
  }
}
