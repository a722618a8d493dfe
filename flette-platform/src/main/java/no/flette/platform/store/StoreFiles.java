package no.flette.platform.store;

import java.io.IOException;
import java.util.Arrays;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem;

/** Reads the side files of a store. */
final class StoreFiles {
  private StoreFiles() {}

  /** Returns no bytes if the file {@code name} is missing. */
  static byte[] readIfExists(FileSystem files, String name) throws IOException {
    if (files.statPath(name) == null) {
      return new byte[0];
    }
    try (FileHandle file = files.openFile(name, FileSystem.OpenMode.READ)) {
      return readContent(file);
    }
  }

  /**
   * Throws {@link StoreDamagedException} for a bad sector: two reads fail, although the disk
   * answers between them. Any other failure must not cause a rebuild.
   */
  static byte[] readContent(FileHandle file) throws IOException {
    for (boolean isRetry = false; ; isRetry = true) {
      byte[] content = new byte[Math.toIntExact(file.getStat().size())];
      try {
        return Arrays.copyOf(content, file.readBytes(0, content, 0, content.length));
      } catch (IOException e) {
        if (isRetry) {
          throw new StoreDamagedException("a read has failed twice: " + e.getMessage(), e);
        }
      }
    }
  }
}
