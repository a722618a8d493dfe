package no.flette.platform.fs;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import no.flette.platform.os.OperatingSystem;

/** Opens directory trees on the host's file systems. */
public final class FileSystems {
  private FileSystems() {}

  /**
   * Returns the tree at {@code root}, which need not exist. Symbolic links in {@code root} itself
   * are resolved once, now. The result holds no resources.
   */
  public static FileSystem openRoot(Path root) throws IOException {
    Path canonicalRoot = canonicalizePath(root.toAbsolutePath());
    String system = System.getProperty("os.name");
    String architecture = System.getProperty("os.arch");
    if (OperatingSystem.CURRENT == OperatingSystem.LINUX
        && (architecture.equals("amd64") || architecture.equals("aarch64"))) {
      return new LinuxFileSystem(canonicalRoot.toString());
    }
    if (OperatingSystem.CURRENT == OperatingSystem.MACOS) {
      return new NioFileSystem(canonicalRoot, new MacHost());
    }
    if (OperatingSystem.CURRENT == OperatingSystem.WINDOWS) {
      return new NioFileSystem(canonicalRoot, new WindowsHost());
    }
    throw new IOException("unsupported platform: " + system + " on " + architecture);
  }

  /** Resolves the symbolic links in the part of the absolute {@code path} that is accessible. */
  public static Path canonicalizePath(Path path) throws IOException {
    try {
      return path.toRealPath();
    } catch (FileSystemException error) {
      Path parent = path.getParent();
      if (parent == null) {
        throw error;
      }
      return canonicalizePath(parent).resolve(path.getFileName()).normalize();
    }
  }
}
