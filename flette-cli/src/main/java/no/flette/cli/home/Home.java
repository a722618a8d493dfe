package no.flette.cli.home;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The directory of one node. No file in it refers to its location, so it can be moved. */
public record Home(Path directory) {
  public Home {
    directory = directory.toAbsolutePath();
  }

  public Path getConfigFile(NodeKind kind) {
    return directory.resolve(kind + ".conf");
  }

  /** Returns the configuration file, or fails if this is not a home of {@code kind}. */
  public Path requireConfigFile(NodeKind kind) throws IOException {
    Path file = getConfigFile(kind);
    if (!Files.exists(file)) {
      throw new IOException(
          "%s is not a %s home: it has no %s".formatted(directory, kind, file.getFileName()));
    }
    return file;
  }

  /** Returns whether this is a server's or a device's home, or fails if it is neither. */
  public NodeKind getNodeKind() throws IOException {
    for (NodeKind kind : NodeKind.values()) {
      if (Files.exists(getConfigFile(kind))) {
        return kind;
      }
    }
    throw new IOException(
        directory + " is not the home of a server or a device; choose one with --home");
  }

  /** Returns the enrollment request, which exists until the node learns that it is approved. */
  public Path getRequestFile() {
    return directory.resolve("enrollment-request");
  }

  /** Returns the directory of everything that a server stores. */
  public Path getDataDirectory() {
    return directory.resolve("data");
  }

  /** Returns the directory of a device's index and upload queue. */
  public Path getStateDirectory() {
    return directory.resolve("state");
  }

  /** Returns where a new device's configuration puts the working copy of a folder. */
  public Path getDefaultFolderRoot(String folderName) {
    return directory.resolve("folders").resolve(folderName);
  }

  /** Returns the directory of files that matter only while the daemon runs. */
  public Path getRunDirectory() {
    return directory.resolve("run");
  }

  /** Returns the log of a daemon that runs with {@code --log}. */
  public Path getLogFile() {
    return directory.resolve("daemon.log");
  }

  @Override
  public String toString() {
    return directory.toString();
  }
}
