package no.flette.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import no.flette.cli.home.FolderPath;
import no.flette.device.claims.FolderClaims;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that claim and release a file. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class ClaimCommands {
  private ClaimCommands() {}

  abstract static class FileCommand extends HomeCommand {
    @Parameters(
        paramLabel = "PATH",
        description = "A file: absolute, relative, or FOLDER/relative/path.")
    Path path;

    @Mixin JsonOption json = new JsonOption();

    final void sendRequest(String route, Map<String, String> options) throws IOException {
      FolderPath target = resolveFolderPath(path);
      Map<String, String> parameters = new HashMap<>(options);
      parameters.put("folder", target.folder());
      parameters.put("path", target.path());
      FolderClaims.Result result =
          createDeviceClient()
              .sendLongRequest("POST", route, parameters, FolderClaims.Result.class);
      List<String> lines = new ArrayList<>();
      result.claims().forEach(claim -> lines.add(StatusText.formatClaim(target.folder(), claim)));
      if (lines.isEmpty()) {
        lines.add("%s is no longer claimed".formatted(target));
      }
      if (!result.isPublished()) {
        lines.add("warning: this is queued; other devices see it once this device can save");
      }
      printResult(json, result, lines);
    }
  }

  @Command(
      name = "claim",
      description = {
        "Tell colleagues that you work on a file, and make it read-only on their devices.",
        "A claim lasts while this device is offline. It is advice, and prevents no save."
      })
  static final class Claim extends FileCommand {
    @Option(
        names = "--for",
        required = true,
        paramLabel = "DURATION",
        description = "How long it lasts from now, such as 8h or 3d.")
    Duration duration;

    @Option(names = "--note", paramLabel = "TEXT", description = "One line that colleagues see.")
    String note = "";

    @Override
    void runCommand() throws IOException {
      sendRequest(
          "claims/create",
          Map.of("duration_millis", Long.toString(duration.toMillis()), "note", note));
    }
  }

  @Command(name = "release", description = "End this device's claim of a file.")
  static final class Release extends FileCommand {
    @Option(names = "--force", description = "Also end the claims of other devices.")
    boolean isForced;

    @Override
    void runCommand() throws IOException {
      sendRequest("claims/release", Map.of("force", Boolean.toString(isForced)));
    }
  }
}
