package no.flette.platform.fs;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs({OS.MAC, OS.WINDOWS})
class NativeNioFileSystemTest extends HostFileSystemContract {
  @Override
  FileSystem openFileSystem(Path root) throws IOException {
    return FileSystems.openRoot(root);
  }

  @Override
  protected boolean hasPosixAttributes() {
    return OS.current() != OS.WINDOWS;
  }
}
