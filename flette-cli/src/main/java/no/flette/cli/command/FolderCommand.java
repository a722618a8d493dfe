package no.flette.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import no.flette.cli.home.FolderRoots;
import no.flette.cli.home.Sizes;
import no.flette.cli.setup.FolderJoiner;
import no.flette.cli.setup.JoinComparison;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

@Command(
    name = "folder",
    description = "Choose the folders that a device syncs. Its daemon may be running.",
    subcommands = {
      FolderCommand.ListFolders.class,
      FolderCommand.Join.class,
      FolderCommand.OnDemand.class,
      SelectionCommand.class,
      WithheldCommand.class,
      FolderCommand.Leave.class
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class FolderCommand {
  private FolderCommand() {}

  @Command(name = "list", description = "List the folders that are shared with this device.")
  static final class ListFolders extends HomeCommand {
    @Mixin JsonOption json = new JsonOption();

    @Override
    void runCommand() throws IOException {
      FolderJoiner.FolderList list = new FolderJoiner(getHome()).listFolders();
      if (json.isEnabled) {
        printJson(list);
        return;
      }
      if (list.warning() != null) {
        printWarning(list.warning());
      }
      for (FolderJoiner.FolderState folder : list.folders()) {
        printLine(
            "%s: access %s, %s"
                .formatted(
                    folder.name(),
                    folder.access(),
                    folder.directory() == null ? "not joined" : "at " + folder.directory()));
      }
    }
  }

  @Command(
      name = "join",
      description = {
        "Start syncing a shared folder in a directory.",
        "Files that are already there are compared with the grid. Equal files are not transferred,"
            + " new ones are uploaded, and different ones become conflicts.",
        "For a joined folder, --include and --exclude replace its selection."
      })
  static final class Join extends HomeCommand {
    @Parameters(index = "0", paramLabel = "FOLDER", description = "The folder's name.")
    String folderName;

    @Parameters(
        index = "1",
        paramLabel = "DIRECTORY",
        description = "Created if it is missing.",
        converter = RootConverter.class)
    Path directory;

    @Option(
        names = "--include",
        paramLabel = "PATH",
        description = "Keep only this subdirectory on the device. Repeatable.")
    List<String> includedPaths = List.of();

    @Option(
        names = "--exclude",
        paramLabel = "PATH",
        description = "Do not keep this subdirectory on the device. Repeatable.")
    List<String> excludedPaths = List.of();

    @Option(
        names = "--dry-run",
        description = "List what a join would do with the existing files, and change nothing.")
    boolean isDryRun;

    @Option(
        names = "--on-demand",
        description = "Download a file only when it is opened or pinned.")
    boolean isOnDemand;

    @Mixin CacheOption cache = new CacheOption();

    @Override
    void runCommand() throws IOException {
      if (isDryRun) {
        printPreview();
        return;
      }
      if (!isOnDemand && cache.size != null) {
        throw createUsageError("--cache requires --on-demand");
      }
      Optional<String> download =
          new FolderJoiner(getHome())
              .joinFolder(
                  folderName,
                  directory,
                  includedPaths,
                  excludedPaths,
                  isOnDemand ? cache.getSize(this) : "");
      printLine("folder '%s' is joined at %s".formatted(folderName, directory.toAbsolutePath()));
      download.ifPresent(this::printLine);
    }

    private void printPreview() throws IOException {
      Map<String, Long> countsByLabel = new LinkedHashMap<>();
      for (JoinComparison.Verdict verdict : JoinComparison.Verdict.values()) {
        if (verdict != JoinComparison.Verdict.UNSELECTED) {
          countsByLabel.put(getLabel(verdict), 0L);
        }
      }
      new FolderJoiner(getHome())
          .previewJoin(
              folderName,
              directory,
              includedPaths,
              excludedPaths,
              (path, verdict) -> {
                countsByLabel.merge(getLabel(verdict), 1L, Long::sum);
                if (verdict != JoinComparison.Verdict.SAME) {
                  printLine(getLabel(verdict) + " " + path);
                }
              });
      printLine(
          countsByLabel.entrySet().stream()
              .map(count -> count.getValue() + " " + count.getKey())
              .collect(Collectors.joining(", ", "dry run: ", "")));
    }

    private static String getLabel(JoinComparison.Verdict verdict) {
      return verdict.name().toLowerCase(Locale.ROOT);
    }
  }

  static final class CacheOption {
    @Option(
        names = "--cache",
        paramLabel = "SIZE",
        description =
            "The space for files that are not pinned. Default: "
                + FolderJoiner.DEFAULT_CACHE_SIZE
                + ".")
    @Nullable String size;

    String getSize(BaseCommand command) {
      String text = Objects.requireNonNullElse(size, FolderJoiner.DEFAULT_CACHE_SIZE);
      try {
        var _ = Sizes.parseBytes(text);
      } catch (IllegalArgumentException error) {
        throw command.createUsageError("--cache: " + error.getMessage());
      }
      return text;
    }
  }

  @Command(
      name = "on-demand",
      description = "Keep only the opened and pinned files of a joined folder on this device.")
  static final class OnDemand extends HomeCommand {
    @Parameters(paramLabel = "FOLDER", description = "The folder's name.")
    String folderName;

    @Mixin CacheOption cache = new CacheOption();

    @Option(names = "--off", description = "Download and keep all files again.")
    boolean isDisabled;

    @Override
    void runCommand() throws IOException {
      if (isDisabled && cache.size != null) {
        throw createUsageError("--cache and --off exclude each other");
      }
      String size = isDisabled ? "" : cache.getSize(this);
      printLine(
          new FolderJoiner(getHome())
              .setCacheSize(folderName, size)
              .orElse(
                  "folder '%s' fetches files on demand, with a cache of %s"
                      .formatted(folderName, size)));
    }
  }

  @Command(
      name = "leave",
      description = "Stop syncing a folder. Its files stay on this device and on the grid.")
  static final class Leave extends HomeCommand {
    @Parameters(paramLabel = "FOLDER", description = "The folder's name.")
    String folderName;

    @Option(
        names = "--force",
        description = "Leave without waiting until the device's changes are saved on the grid.")
    boolean isForced;

    @Option(
        names = "--delete-archived",
        description = "For an archived folder: delete the local files that its archive has.")
    boolean deletesArchivedFiles;

    @Override
    void runCommand() throws IOException {
      if (deletesArchivedFiles) {
        List<String> keptPaths = new FolderJoiner(getHome()).leaveArchivedFolder(folderName);
        keptPaths.forEach(path -> printLine("kept " + path));
        printLine(
            "left folder '%s' and deleted its archived files; %d paths are open or not in the archive"
                .formatted(folderName, keptPaths.size()));
        return;
      }
      boolean wasJoined = new FolderJoiner(getHome()).leaveFolder(folderName, isForced);
      printLine(
          wasJoined
              ? "left folder '%s'; its directory is no longer synced".formatted(folderName)
              : "folder '%s' is not joined".formatted(folderName));
    }
  }

  static final class RootConverter implements ITypeConverter<Path> {
    @Override
    public Path convert(String text) {
      try {
        return FolderRoots.resolveRoot(Path.of(""), text);
      } catch (IllegalArgumentException error) {
        throw new TypeConversionException(error.getMessage());
      }
    }
  }
}
