package no.flette.cli.command;

import java.io.IOException;
import no.flette.cli.home.DeviceSettings;
import picocli.CommandLine.Command;

@Command(name = "reload", description = "Apply a changed device.conf to the running daemon.")
final class ReloadCommand extends HomeCommand {
  @Override
  void runCommand() throws IOException {
    DeviceSettings.readSettings(getHome());
    printLine(
        createDeviceClient().reloadSettings()
            ? "the configuration is applied"
            : "the configuration is valid; no daemon is running");
  }
}
