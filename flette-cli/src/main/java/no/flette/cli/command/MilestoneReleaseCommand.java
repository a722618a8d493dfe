package no.flette.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import no.flette.cli.home.FolderPath;
import no.flette.cli.setup.AdminSession;
import no.flette.grid.milestone.Milestone;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "release",
    description = {
      "End a milestone early. This needs the administrator's home.",
      "The servers drop it after a day, which cannot be undone."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class MilestoneReleaseCommand extends AdminSessionCommand {
  @Parameters(
      index = "0",
      paramLabel = "FOLDER",
      description = "The folder's name, or FOLDER/PATH.")
  Path path;

  @Parameters(index = "1", paramLabel = "NAME", description = "The milestone's name or ID.")
  String selector;

  @Option(
      names = "--cancel",
      description = "Keep a milestone that was released less than a day ago.")
  boolean isCancelled;

  @Mixin JsonOption json = new JsonOption();

  @Override
  void runInSession(AdminSession session) throws IOException {
    FolderPath target = FolderPath.parseArgument(path);
    Milestone milestone = session.openMilestones().setReleased(target, selector, !isCancelled);
    printResult(
        json, milestone, List.of(MilestoneCommand.formatMilestone(target.folder(), milestone)));
  }
}
