package no.flette.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import no.flette.cli.api.DeviceClient;
import no.flette.cli.home.FolderPath;
import no.flette.cli.home.Sizes;
import no.flette.cli.home.Times;
import no.flette.cli.setup.AdminHome;
import no.flette.cli.setup.AdminMilestones;
import no.flette.cli.setup.AdminSession;
import no.flette.device.history.MilestoneAccess;
import no.flette.grid.milestone.FolderMilestones;
import no.flette.grid.milestone.Milestone;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "milestone",
    description = {
      "Keep the state of a file or directory beyond the retention.",
      "'flette restore PATH --milestone NAME' restores it."
    },
    subcommands = {
      MilestoneCommand.Create.class,
      MilestoneCommand.ListAll.class,
      MilestoneCommand.ListFiles.class,
      MilestoneReleaseCommand.class
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class MilestoneCommand {
  private MilestoneCommand() {}

  static String formatMilestone(String folder, Milestone milestone) {
    ZoneId zone = ZoneId.systemDefault();
    Long releaseMillis = milestone.releaseMillis();
    return "%s  %s  %-8s  %s; %s"
        .formatted(
            milestone.id(),
            Times.formatTime(milestone.timeMillis(), zone),
            milestone.device(),
            milestone.problem() != null
                ? "unreadable: " + milestone.problem()
                : "'%s' of %s: %d files, %s"
                    .formatted(
                        milestone.name(),
                        new FolderPath(folder, milestone.path()),
                        milestone.fileCount(),
                        Sizes.formatBytes(milestone.byteCount())),
            releaseMillis == null
                ? "kept until " + Times.formatTime(milestone.expiryMillis(), zone)
                : "ends a day after its release at " + Times.formatTime(releaseMillis, zone));
  }

  @Command(
      name = "create",
      description = {
        "Save the present state of a file or directory. No content is uploaded again.",
        "Returns once 10 servers have pinned each part."
      })
  static final class Create extends HomeCommand {
    @Parameters(index = "0", paramLabel = "PATH", description = "A file, a directory or a folder.")
    Path path;

    @Parameters(index = "1", paramLabel = "NAME", description = "Any text. It need not be unique.")
    String name;

    @Mixin KeepOption keep = new KeepOption();
    @Mixin JsonOption json = new JsonOption();

    @Override
    void runCommand() throws IOException {
      FolderPath target = resolveMilestonePath(path);
      Map<String, String> parameters =
          Map.of(
              "folder",
              target.folder(),
              "path",
              target.path(),
              "name",
              name,
              "keep_millis",
              Long.toString(keep.duration.toMillis()));
      Milestone milestone =
          createDeviceClient().sendLongRequest("POST", "milestones", parameters, Milestone.class);
      printResult(json, milestone, List.of(formatMilestone(target.folder(), milestone)));
    }
  }

  @Command(
      name = "list",
      description = "List milestones, oldest first. The home is a device's or the administrator's.")
  static final class ListAll extends HomeCommand {
    record FolderListings(Map<String, FolderMilestones.Listing> folders) {}

    @Parameters(
        arity = "0..1",
        paramLabel = "PATH",
        description = "List only those that have this path or a part of it. Default: all folders.")
    @Nullable Path path;

    @Mixin JsonOption json = new JsonOption();

    @Override
    void runCommand() throws IOException {
      Map<String, FolderMilestones.Listing> listings =
          new AdminHome(getHome()).hasKey() ? listAsAdministrator() : listAsDevice();
      List<String> lines = new ArrayList<>();
      listings.forEach((folder, listing) ->
          listing.milestones().forEach(milestone -> lines.add(formatMilestone(folder, milestone))));
      printResult(
          json, new FolderListings(listings), lines.isEmpty() ? List.of("no milestones") : lines);
      if (listings.values().stream().anyMatch(FolderMilestones.Listing::isPartial)) {
        printWarning("so few servers answered that a new milestone may be missing");
      }
    }

    private Map<String, FolderMilestones.Listing> listAsAdministrator() throws IOException {
      Map<String, FolderMilestones.Listing> listings = new TreeMap<>();
      try (AdminSession session = new AdminSession(new AdminHome(getHome()))) {
        AdminMilestones milestones = session.openMilestones();
        for (FolderPath target :
            path == null
                ? listRoots(milestones.listFolderNames())
                : List.of(FolderPath.parseArgument(path))) {
          listings.put(target.folder(), milestones.listMilestones(target));
        }
      }
      return listings;
    }

    private Map<String, FolderMilestones.Listing> listAsDevice() throws IOException {
      DeviceClient client = createDeviceClient();
      List<FolderPath> targets =
          path == null
              ? listRoots(client.listMilestoneFolders())
              : List.of(resolveMilestonePath(path));
      Map<String, FolderMilestones.Listing> listings = new TreeMap<>();
      for (FolderPath target : targets) {
        Map<String, String> parameters = Map.of("folder", target.folder(), "path", target.path());
        listings.put(
            target.folder(),
            client.sendLongRequest(
                "GET", "milestones", parameters, FolderMilestones.Listing.class));
      }
      return listings;
    }

    private static List<FolderPath> listRoots(List<String> folderNames) {
      return folderNames.stream().map(name -> new FolderPath(name, "")).toList();
    }
  }

  @Command(name = "files", description = "List the files that a milestone has at or below a path.")
  static final class ListFiles extends HomeCommand {
    record FileList(List<MilestoneAccess.FileEntry> files) {}

    @Parameters(index = "0", paramLabel = "PATH", description = "Its folder may be archived.")
    Path path;

    @Parameters(index = "1", paramLabel = "NAME", description = "The milestone's name or ID.")
    String selector;

    @Mixin JsonOption json = new JsonOption();

    @Override
    void runCommand() throws IOException {
      FolderPath target = resolveMilestonePath(path);
      List<MilestoneAccess.FileEntry> files = new ArrayList<>();
      for (String afterPath = ""; afterPath != null; ) {
        Map<String, String> parameters =
            Map.of(
                "folder",
                target.folder(),
                "path",
                target.path(),
                "milestone",
                selector,
                "after",
                afterPath);
        MilestoneAccess.FilePage page =
            createDeviceClient()
                .sendLongRequest(
                    "GET", "milestones/files", parameters, MilestoneAccess.FilePage.class);
        page.files().forEach(json.isEnabled ? files::add : this::printFile);
        afterPath = page.nextAfter();
      }
      printResult(json, new FileList(files), List.of());
    }

    private void printFile(MilestoneAccess.FileEntry file) {
      printLine(
          "%s  %-8s  %12d  %s"
              .formatted(
                  Times.formatTime(file.timeMillis(), ZoneId.systemDefault()),
                  file.device(),
                  file.size(),
                  file.path()));
    }
  }
}
