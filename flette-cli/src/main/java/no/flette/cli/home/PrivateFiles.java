package no.flette.cli.home;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.FileSystems;

/** Creates files that only their owner can read. On Windows they inherit the directory's ACL. */
public final class PrivateFiles {
  private PrivateFiles() {}

  /** The directory is private before a key is written to it, so the key is never exposed. */
  public static FileSystem createDirectory(Path directory) throws IOException {
    Files.createDirectories(directory);
    setPermissions(directory, "rwx------");
    return FileSystems.openRoot(directory);
  }

  /** Durably writes a file in a directory from {@link #createDirectory}. */
  public static void writeKey(Path directory, String name, byte[] content) throws IOException {
    DurableFiles.writeFile(directory.resolve(name), content);
    setPermissions(directory.resolve(name), "rw-------");
  }

  private static void setPermissions(Path path, String permissions) throws IOException {
    if (path.getFileSystem().supportedFileAttributeViews().contains("posix")) {
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(permissions));
    }
  }
}
