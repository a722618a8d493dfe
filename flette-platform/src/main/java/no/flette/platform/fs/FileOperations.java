package no.flette.platform.fs;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import no.flette.core.PathKeys;
import no.flette.platform.fs.FileSystem.OpenMode;

/** Whole-file operations on top of {@link FileSystem}. All of them block. */
public final class FileOperations {
  private static final int MAX_READ_BYTES = 1 << 30;
  private static final String TEMPORARY_SUFFIX = ".flette-new";
  private static final String DISPLACED_SUFFIX = ".flette-old";

  private FileOperations() {}

  /**
   * Returns the content of a file. Where {@link FileSystem#replaceFile} is not atomic, an
   * interrupted {@link #writeAtomically} leaves only the displaced file, whose content is then
   * returned.
   *
   * @throws NoSuchFileException if {@code path} does not exist
   */
  public static byte[] readAll(FileSystem fileSystem, String path) throws IOException {
    try {
      return readFile(fileSystem, path);
    } catch (NoSuchFileException missing) {
      if (fileSystem.statPath(path + DISPLACED_SUFFIX) == null) {
        throw missing;
      }
      return readFile(fileSystem, path + DISPLACED_SUFFIX);
    }
  }

  /**
   * Creates or replaces a file durably. After a crash, {@link #readAll} returns the old or the new
   * content. The parent directory must exist, and calls for one {@code path} must not overlap.
   */
  public static void writeAtomically(FileSystem fileSystem, String path, byte[] content)
      throws IOException {
    String temporary = path + TEMPORARY_SUFFIX;
    String displaced = path + DISPLACED_SUFFIX;
    deleteIfExists(fileSystem, temporary);
    try (FileHandle file = fileSystem.openFile(temporary, OpenMode.CREATE_NEW)) {
      file.writeBytes(0, ByteBuffer.wrap(content));
      file.syncFile();
    }
    FileStat existing = fileSystem.statPath(path);
    if (existing == null) {
      fileSystem.renamePath(temporary, path);
    } else {
      deleteIfExists(fileSystem, displaced);
      fileSystem.inheritAccess(temporary, path, existing.permissions());
      fileSystem.replaceFile(temporary, path, displaced);
    }
    fileSystem.syncPaths(List.of(PathKeys.getParent(path)));
    deleteIfExists(fileSystem, displaced);
  }

  /** Creates a directory and its missing ancestors, and makes each new entry durable. */
  public static void ensureDirectory(FileSystem fileSystem, String path) throws IOException {
    FileStat stat = fileSystem.statPath(path);
    if (stat != null && stat.type() == FileStat.Type.DIRECTORY) {
      return;
    }
    if (path.isEmpty()) {
      throw new NoSuchFileException(path, null, "the root directory does not exist");
    }
    ensureDirectory(fileSystem, PathKeys.getParent(path));
    try {
      fileSystem.createDirectory(path);
    } catch (FileAlreadyExistsException exists) {
      FileStat existing = fileSystem.statPath(path);
      if (existing == null || existing.type() != FileStat.Type.DIRECTORY) {
        throw exists;
      }
    }
    fileSystem.syncPaths(List.of(path, PathKeys.getParent(path)));
  }

  /** Deletes a file or a symbolic link, and returns whether it existed. */
  public static boolean deleteIfExists(FileSystem fileSystem, String path) throws IOException {
    try {
      fileSystem.deleteFile(path);
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  private static byte[] readFile(FileSystem fileSystem, String path) throws IOException {
    try (FileHandle file = fileSystem.openFile(path, OpenMode.READ)) {
      long size = file.getStat().size();
      if (size > MAX_READ_BYTES) {
        throw new FileSystemException(
            path, null, "size of " + size + " bytes exceeds the limit of " + MAX_READ_BYTES);
      }
      byte[] content = new byte[(int) size];
      int readCount = file.readBytes(0, content, 0, content.length);
      return readCount == content.length ? content : Arrays.copyOf(content, readCount);
    }
  }
}
