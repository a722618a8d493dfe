package no.flette.testkit.checker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import no.flette.core.PathKeys;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.FileSystems;
import no.flette.testkit.checker.Event.OperationStarted;

/**
 * Performs one operation on a working copy while the daemon changes it.
 *
 * <p>No step overwrites a file unread. The old file is moved away atomically and read afterwards,
 * or read through the descriptor that rewrites it, so {@link #displaced} is exactly what was seen.
 */
final class Editor {
  final List<FileContent> written = new ArrayList<>();
  final List<FileContent> displaced = new ArrayList<>();

  private final Path root;
  private final FileSystem fileSystem;
  private final OperationStarted operation;

  Editor(Path root, OperationStarted operation) throws IOException {
    this.root = root;
    this.fileSystem = FileSystems.openRoot(root);
    this.operation = operation;
  }

  /** Creates the lock file of the operation's document, and returns it. */
  Path lockDocument() throws IOException {
    return writeFile(
        operation.path().replace(FileNames.DOCUMENT_EXTENSION, FileNames.LOCK_EXTENSION),
        new byte[1]);
  }

  /** Applies the operation. Its directory entries are durable on return. */
  void applyOperation() throws IOException {
    String path = operation.path();
    switch (operation.kind()) {
      case SAVE_BY_SWAP, SAVE_OPEN_DOCUMENT -> swapIntoPlace(writeTemporaryFile());
      case SAVE_BY_RENAMES -> {
        String temporaryFile = writeTemporaryFile();
        deleteFile(path);
        swapIntoPlace(temporaryFile);
      }
      case SAVE_IN_PLACE -> saveInPlace();
      case CREATE -> {
        writeFile(path, generateBytes());
        written.add(new FileContent(path, operation.id()));
      }
      case DELETE, DELETE_CONFLICT_COPY -> deleteFile(path);
      case RENAME, RENAME_DIRECTORY -> renamePath();
      case DELETE_DIRECTORY -> deleteDirectory();
      case TOUCH -> touchFile();
      case CREATE_IGNORED -> createSecret();
      case RESOLVE -> throw new IllegalArgumentException("RESOLVE is not a file operation");
    }
    fileSystem.syncPaths(List.of(PathKeys.getParent(path), PathKeys.getParent(operation.target())));
  }

  private byte[] generateBytes() {
    return Contents.generateBytes(operation.id(), operation.size());
  }

  /** Retries if the daemon removes the parent directory in between. */
  private Path writeFile(String file, byte[] bytes) throws IOException {
    while (true) {
      try {
        Files.createDirectories(root.resolve(PathKeys.getParent(file)));
        return Files.write(root.resolve(file), bytes);
      } catch (NoSuchFileException | FileAlreadyExistsException _) {
        Thread.onSpinWait();
      }
    }
  }

  private String writeTemporaryFile() throws IOException {
    String file = operation.path() + ".new" + FileNames.TEMPORARY_EXTENSION;
    try (FileChannel channel = FileChannel.open(writeFile(file, generateBytes()), WRITE)) {
      channel.force(true);
    }
    return file;
  }

  private void swapIntoPlace(String temporaryFile) throws IOException {
    String path = operation.path();
    while (written.isEmpty()) {
      try {
        if (Files.exists(root.resolve(path))) {
          fileSystem.replaceFile(temporaryFile, path, getDisplacedName(path));
          discardDisplacedFile(path);
        } else {
          fileSystem.renamePath(temporaryFile, path);
        }
        written.add(new FileContent(path, operation.id()));
      } catch (NoSuchFileException | FileAlreadyExistsException error) {
        // The daemon removed or installed the document after the check.
        if (!Files.exists(root.resolve(temporaryFile))) {
          throw error;
        }
      }
    }
  }

  private void saveInPlace() throws IOException {
    String path = operation.path();
    byte[] bytes = generateBytes();
    try (FileChannel channel = FileChannel.open(root.resolve(path), READ, WRITE)) {
      displaced.add(
          new FileContent(
              path, Contents.identifyBytes(Channels.newInputStream(channel).readAllBytes())));
      Channels.newOutputStream(channel.truncate(0)).write(bytes);
      channel.force(true);
      written.add(new FileContent(path, operation.id()));
    } catch (NoSuchFileException _) {
      swapIntoPlace(writeTemporaryFile());
    }
  }

  private void touchFile() throws IOException {
    try {
      Files.setLastModifiedTime(root.resolve(operation.path()), FileTime.from(Instant.now()));
    } catch (NoSuchFileException _) {
      // Like touch -c, this creates nothing.
    }
  }

  /** Appends, so that no rule is dropped if the daemon installs another version meanwhile. */
  private void createSecret() throws IOException {
    String path = operation.path();
    String rule = path.substring(0, path.lastIndexOf('-')) + "-*\n";
    try (FileChannel channel =
        FileChannel.open(root.resolve(FileNames.IGNORE_FILE), CREATE, READ, WRITE)) {
      if (!new String(Channels.newInputStream(channel).readAllBytes(), UTF_8).contains(rule)) {
        channel.write(UTF_8.encode(rule));
        channel.force(true);
      }
    }
    fileSystem.syncPaths(List.of(""));
    Files.writeString(root.resolve(path), path);
  }

  private void deleteFile(String file) throws IOException {
    if (moveIfPresent(file, getDisplacedName(file))) {
      discardDisplacedFile(file);
    }
  }

  private void discardDisplacedFile(String file) throws IOException {
    Path displacedFile = root.resolve(getDisplacedName(file));
    displaced.add(new FileContent(file, Contents.identifyFile(displacedFile)));
    Files.delete(displacedFile);
  }

  private void renamePath() throws IOException {
    String source = operation.path();
    String target = operation.target();
    if (!moveIfPresent(source, target)) {
      return;
    }
    Map<String, String> contentIdsBySuffix = new TreeMap<>();
    if (operation.kind() == OperationKind.RENAME) {
      contentIdsBySuffix.put("", Contents.identifyFile(root.resolve(target)));
    } else {
      scanDirectory(target).forEach((name, id) -> contentIdsBySuffix.put("/" + name, id));
    }
    contentIdsBySuffix.forEach((suffix, id) -> {
      displaced.add(new FileContent(source + suffix, id));
      written.add(new FileContent(target + suffix, id));
    });
  }

  private void deleteDirectory() throws IOException {
    for (String name : scanDirectory(operation.path()).keySet()) {
      deleteFile(operation.path() + "/" + name);
    }
    fileSystem.syncPaths(List.of(operation.path()));
    try {
      Files.deleteIfExists(root.resolve(operation.path()));
    } catch (DirectoryNotEmptyException _) {
      // The daemon installed a file after the listing, which the user has not seen.
    }
  }

  private Map<String, String> scanDirectory(String directory) throws IOException {
    return new TreeScanner(root.resolve(directory)).scanFiles();
  }

  private boolean moveIfPresent(String source, String target) throws IOException {
    try {
      fileSystem.renamePath(source, target);
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  private static String getDisplacedName(String file) {
    return file + ".old" + FileNames.TEMPORARY_EXTENSION;
  }
}
