package no.flette.cli.command;

import java.io.IOException;
import java.util.Optional;
import no.flette.cli.api.ApiMessages.ReloadResult;
import no.flette.cli.home.DeviceSettings;
import picocli.CommandLine.Command;

@Command(name = "reload", description = "Apply a changed device.conf to the running daemon.")
final class ReloadCommand extends HomeCommand {
  @Override
  void runCommand() throws IOException {
    DeviceSettings.readSettings(getHome());
    Optional<ReloadResult> result = createDeviceClient().reloadSettings();
    Optional<String> problem = result.map(ReloadResult::problem);
    if (problem.isPresent()) {
      throw new IOException(problem.get() + "; the other settings are applied");
    }
    printLine(
        result.isPresent()
            ? "the configuration is applied"
            : "the configuration is valid; no daemon is running");
  }
}
