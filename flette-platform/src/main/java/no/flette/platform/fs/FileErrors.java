package no.flette.platform.fs;

import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;

/** Exceptions that every platform reports alike. Each message names the path and the cause. */
final class FileErrors {
  static final String MISSING = "No such file or directory";
  static final String EXISTS = "File exists";
  static final String ROOT_NOT_ALLOWED = "The operation does not apply to the root";

  private FileErrors() {}

  static FileSystemException createNotEmpty(String path) {
    return new DirectoryNotEmptyException(path) {
      @Override
      public String getReason() {
        return "Directory not empty";
      }
    };
  }

  static FileSystemException createNotDirectory(String path) {
    return new NotDirectoryException(path) {
      @Override
      public String getReason() {
        return "Not a directory";
      }
    };
  }

  static FileSystemException createNoParent(String path) {
    return new NoSuchFileException(path, null, "An ancestor is missing or is not a directory");
  }

  static NoSuchFileException createMovedAway(String path) {
    return new NoSuchFileException(path, null, "the open file was moved or deleted");
  }

  static FileSystemException createSymlinkInPath(String path) {
    return new FileSystemException(path, null, "A component of the path is a symbolic link");
  }

  static FileSystemException createNotRegularFile(String path) {
    return new FileSystemException(path, null, "Not a regular file");
  }

  static FileSystemException createIsDirectory(String path) {
    return new FileSystemException(path, null, "Is a directory");
  }
}
