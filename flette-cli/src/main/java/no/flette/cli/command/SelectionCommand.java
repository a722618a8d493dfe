package no.flette.cli.command;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import no.flette.cli.setup.SelectionEditor;
import no.flette.device.filter.Selection;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "selection",
    description = "Choose the directories of a joined folder that this device keeps.",
    subcommands = {
      SelectionCommand.ListPaths.class,
      SelectionCommand.Add.class,
      SelectionCommand.Remove.class,
      SelectionCommand.Clear.class
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class SelectionCommand {
  record SelectionPaths(List<String> include, List<String> exclude) {}

  private SelectionCommand() {}

  /** Prints the selection that results from {@link #applyCommand}. */
  abstract static class Subcommand extends HomeCommand {
    @Parameters(index = "0", paramLabel = "FOLDER", description = "The folder's name.")
    String folderName;

    @Mixin JsonOption json = new JsonOption();

    abstract Selection applyCommand(SelectionEditor editor) throws IOException;

    @Override
    final void runCommand() throws IOException {
      Selection selection = applyCommand(SelectionEditor.openFolder(getHome(), folderName));
      if (json.isEnabled) {
        printJson(new SelectionPaths(selection.getIncludedPaths(), selection.getExcludedPaths()));
        return;
      }
      if (selection.isAll()) {
        printLine("all of folder '%s' is selected".formatted(folderName));
      }
      selection.getIncludedPaths().forEach(path -> printLine("include " + path));
      selection.getExcludedPaths().forEach(path -> printLine("exclude " + path));
    }
  }

  @Command(name = "list", description = "List the included and excluded directories.")
  static final class ListPaths extends Subcommand {
    @Override
    Selection applyCommand(SelectionEditor editor) {
      return editor.selection();
    }
  }

  @Command(name = "add", description = "Add directories to the included or excluded ones.")
  static final class Add extends Subcommand {
    static final class PathOptions {
      @Option(
          names = "--include",
          paramLabel = "PATH",
          description = "Keep only this directory and the other included ones. Repeatable.")
      List<String> includedPaths = new ArrayList<>();

      @Option(
          names = "--exclude",
          paramLabel = "PATH",
          description = "Remove this directory from the device. It stays on the grid. Repeatable.")
      List<String> excludedPaths = new ArrayList<>();
    }

    @ArgGroup(exclusive = false, multiplicity = "1")
    PathOptions options;

    @Override
    Selection applyCommand(SelectionEditor editor) throws IOException {
      return editor.addPaths(options.includedPaths, options.excludedPaths);
    }
  }

  @Command(name = "remove", description = "Remove entries that 'list' shows.")
  static final class Remove extends Subcommand {
    @Parameters(
        index = "1..*",
        arity = "1..*",
        paramLabel = "PATH",
        description = "An included or excluded directory.")
    List<String> paths;

    @Override
    Selection applyCommand(SelectionEditor editor) throws IOException {
      return editor.removePaths(paths);
    }
  }

  @Command(name = "clear", description = "Keep the whole folder on this device.")
  static final class Clear extends Subcommand {
    @Override
    Selection applyCommand(SelectionEditor editor) throws IOException {
      return editor.clearSelection();
    }
  }
}
