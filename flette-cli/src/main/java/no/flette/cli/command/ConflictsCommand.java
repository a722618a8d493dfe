package no.flette.cli.command;

import java.io.IOException;
import java.time.ZoneId;
import java.util.List;
import no.flette.cli.api.ApiMessages.ConflictList;
import no.flette.cli.home.Times;
import no.flette.device.DeviceApi.Conflict;
import no.flette.device.DeviceApi.ConflictVersion;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "conflicts",
    description =
        "List every conflict with its versions, their devices and times, and their files.")
final class ConflictsCommand extends HomeCommand {
  @Mixin JsonOption json = new JsonOption();

  @Override
  void runCommand() throws IOException {
    List<Conflict> conflicts = createDeviceClient().listConflicts();
    if (json.isEnabled) {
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
                  Times.formatTime(version.timeMillis(), ZoneId.systemDefault()),
                  version.size(),
                  conflict.folder(),
                  version.file()));
    }
  }
}
