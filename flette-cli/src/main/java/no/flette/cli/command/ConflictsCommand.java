package no.flette.cli.command;

import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import no.flette.cli.api.ApiMessages.ConflictList;
import no.flette.device.DeviceApi.Conflict;
import no.flette.device.DeviceApi.ConflictVersion;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "conflicts",
    description =
        "List every conflict with its versions, their devices and times, and their files.")
final class ConflictsCommand extends HomeCommand {
  @Option(names = "--json", description = "Print JSON.")
  boolean isJson;

  @Override
  void runCommand() throws IOException {
    List<Conflict> conflicts = createDeviceClient().listConflicts();
    if (isJson) {
      printJson(new ConflictList(conflicts));
    } else if (conflicts.isEmpty()) {
      printLine("no conflicts");
    } else {
      conflicts.forEach(this::printConflict);
    }
  }

  private void printConflict(Conflict conflict) {
    printLine(conflict.folder() + "/" + conflict.path());
    for (ConflictVersion version : conflict.versions()) {
      printLine(
          "  %s  %s  %d bytes  %s/%s"
              .formatted(
                  version.device(),
                  Instant.ofEpochMilli(version.timeMillis()).truncatedTo(ChronoUnit.SECONDS),
                  version.size(),
                  conflict.folder(),
                  version.file()));
    }
  }
}
