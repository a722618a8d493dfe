package no.flette.cli.setup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import no.flette.cli.home.DeviceSettings;
import no.flette.cli.home.DurableFiles;
import no.flette.cli.home.FolderRoots;
import no.flette.cli.home.Home;
import no.flette.core.Hash;
import no.flette.platform.fs.FileSystems;
import org.jspecify.annotations.Nullable;

/** Records the root of a folder from its removal from the configuration until its leave ends. */
record UnfinishedLeave(Home home, String folderName) {
  void saveRoot(Path root) throws IOException {
    DurableFiles.writeFile(getFile(), root.toString().getBytes(UTF_8));
  }

  /** Returns the joined or the recorded root. Fails if another folder now uses the recorded one. */
  @Nullable Path findRoot() throws IOException {
    DeviceSettings settings = DeviceSettings.readSettings(home);
    Path joinedRoot = settings.rootsByFolderName().get(folderName);
    if (joinedRoot != null || !Files.exists(getFile())) {
      return joinedRoot;
    }
    Path root = Path.of(Files.readString(getFile()));
    FolderRoots.checkRoot(home, settings.rootsByFolderName(), folderName, root);
    return root;
  }

  void deleteRecord() throws IOException {
    if (Files.deleteIfExists(getFile())) {
      FileSystems.openRoot(home.directory()).syncPaths(List.of(""));
    }
  }

  private Path getFile() {
    long nameHash = Hash.computeHash(folderName.getBytes(UTF_8)).word0();
    return home.directory().resolve("leaving-v1-" + HexFormat.of().toHexDigits(nameHash));
  }
}
