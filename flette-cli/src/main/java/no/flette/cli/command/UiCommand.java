package no.flette.cli.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import no.flette.cli.api.ApiMessages.LoginLink;
import no.flette.cli.desktop.DesktopOpener;
import no.flette.platform.Errors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "ui",
    description = {
      "Open the device's web page: status, conflicts, history and grid health.",
      "Also prints a link to it, which works once, on this computer, within 5 minutes."
    })
final class UiCommand extends HomeCommand {
  @Option(names = "--no-browser", description = "Only print the link.")
  boolean isBrowserDisabled;

  @Override
  void runCommand() throws IOException {
    printLine(createLoginUrl());
    if (isBrowserDisabled) {
      return;
    }
    Path redirectFile = writeRedirectFile(createLoginUrl());
    try {
      DesktopOpener.openPath(redirectFile);
    } catch (IOException error) {
      throw new IOException(
          "no browser was started, so open the link above: " + Errors.describeError(error), error);
    }
  }

  private String createLoginUrl() throws IOException {
    return createDeviceClient().sendRequest("POST", "login-link", Map.of(), LoginLink.class).url();
  }

  /** Other users can read a process's arguments, so the browser gets the URL in a 0600 file. */
  private Path writeRedirectFile(String url) throws IOException {
    Path temporaryFile = Files.createTempFile(getHome().getRunDirectory(), "ui", ".tmp");
    Files.writeString(
        temporaryFile,
        "<!doctype html><title>Flette</title><meta http-equiv=refresh content=\"0;url=%s\">"
            .formatted(url));
    return Files.move(
        temporaryFile, temporaryFile.resolveSibling("ui.html"), StandardCopyOption.ATOMIC_MOVE);
  }
}
