package no.flette.platform.fs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.platform.fs.Watcher.Event;
import no.flette.platform.fs.Watcher.Kind;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The behaviour that every {@link FileSystem}, real or simulated, must have. */
public abstract class FileSystemContract {
  /** Wine has no symbolic links or case-only renames, and watches no directory that was moved. */
  static final String NOT_ON_WINE = "not-on-wine";

  protected final List<Event> events = new CopyOnWriteArrayList<>();
  protected FileSystem fileSystem;

  /** Returns an empty tree. */
  protected abstract FileSystem createFileSystem() throws IOException;

  protected abstract Scheduler getScheduler();

  /** Lets the scheduler run until {@code condition} holds, and fails after a timeout. */
  protected abstract void waitUntil(BooleanSupplier condition);

  /** Returns whether entries have an executable bit. */
  protected boolean hasPosixAttributes() {
    return true;
  }

  @BeforeEach
  protected void initializeFileSystem() throws IOException {
    fileSystem = createFileSystem();
  }

  @Test
  void readsWhatWasWrittenAtAnyPosition() throws IOException {
    byte[] content = new byte[700_001];
    new Random(1).nextBytes(content);
    try (FileHandle file = fileSystem.openFile("file", OpenMode.CREATE_NEW)) {
      ByteBuffer data = ByteBuffer.wrap(content);
      file.writeBytes(10, data);
      assertThat(data.hasRemaining()).isFalse();
      byte[] buffer = new byte[content.length + 20];
      assertThat(file.readBytes(10, buffer, 5, content.length + 15)).isEqualTo(content.length);
      assertThat(ByteBuffer.wrap(buffer, 5, content.length)).isEqualTo(ByteBuffer.wrap(content));
      assertThat(file.readBytes(content.length + 100, buffer, 0, 1)).isZero();
      assertThat(file.getStat().size()).isEqualTo(content.length + 10);
    }
  }

  @Test
  void truncateShrinksAndExtendsWithZeros() throws IOException {
    writeFile("file", "abcdef");
    try (FileHandle file = fileSystem.openFile("file", OpenMode.READ_WRITE)) {
      file.truncateFile(2);
      file.truncateFile(4);
      file.syncFile();
    }
    assertThat(readFile("file")).isEqualTo("ab\0\0");
  }

  @Test
  void writesTheRemainingBytesOfADirectBuffer() throws IOException {
    try (FileHandle file = fileSystem.openFile("file", OpenMode.CREATE_NEW)) {
      file.writeBytes(
          0, ByteBuffer.allocateDirect(8).put("abcdefgh".getBytes(UTF_8)).position(2).limit(6));
    }
    assertThat(readFile("file")).isEqualTo("cdef");
  }

  @Test
  void readOnlyAndClosedHandlesRejectOperations() throws IOException {
    writeFile("file", "a");
    FileHandle file = fileSystem.openFile("file", OpenMode.READ);
    assertThatIOException().isThrownBy(() -> file.writeBytes(0, ByteBuffer.allocate(1)));
    file.close();
    file.close();
    assertThatIOException().isThrownBy(() -> file.readBytes(0, new byte[1], 0, 1));
  }

  @Test
  void attributesAndInodeSurviveRename() throws IOException {
    long modifiedNanos = 1_700_000_000_123_456_000L;
    FileStat before;
    try (FileHandle file = fileSystem.openFile("source", OpenMode.CREATE_NEW)) {
      file.setAttributes(modifiedNanos, true);
      before = file.getStat();
    }
    fileSystem.renamePath("source", "target");
    FileStat after = fileSystem.statPath("target");
    assertThat(after.modifiedNanos()).isEqualTo(modifiedNanos);
    assertThat(after.permissions().isExecutable()).isEqualTo(hasPosixAttributes());
    assertThat(after.inode()).isEqualTo(before.inode());
    assertThat(after.isMountPoint()).isFalse();
    assertThat(fileSystem.statPath("source")).isNull();
  }

  @Test
  void statRequiresExactSpellingOfEveryComponent() throws IOException {
    fileSystem.createDirectory("Bygg");
    writeFile("Bygg/Gård.dwg", "a");
    assertThat(fileSystem.statPath("").type()).isEqualTo(FileStat.Type.DIRECTORY);
    assertThat(fileSystem.statPath("Bygg/Gård.dwg").type()).isEqualTo(FileStat.Type.FILE);
    assertThat(fileSystem.statPath("bygg/Gård.dwg")).isNull();
    assertThat(fileSystem.statPath("Bygg/gård.dwg")).isNull();
    assertThat(fileSystem.statPath("Bygg/Ga\u030ard.dwg")).isNull();
    assertThat(fileSystem.statPath("Bygg/Gård.dwg/child")).isNull();
    assertThat(fileSystem.statPath("missing/child")).isNull();
    assertThat(fileSystem.statPath("x".repeat(300))).isNull();
  }

  @Test
  @Tag(NOT_ON_WINE)
  void renameChangesOnlyTheCase() throws IOException {
    writeFile("PLAN.dwg", "a");
    fileSystem.renamePath("PLAN.dwg", "plan.dwg");
    assertThat(fileSystem.listDirectory(""))
        .extracting(DirectoryEntry::name)
        .containsExactly("plan.dwg");
  }

  @Test
  @Tag(NOT_ON_WINE)
  void listsChildrenInNameOrder() throws IOException {
    writeFile("ø", "abc");
    writeFile(".a", "");
    fileSystem.createDirectory("B");
    fileSystem.createSymlink("c", "B");
    List<DirectoryEntry> entries = fileSystem.listDirectory("");
    assertThat(entries).extracting(DirectoryEntry::name).containsExactly(".a", "B", "c", "ø");
    assertThat(entries)
        .extracting(entry -> entry.stat().type())
        .containsExactly(
            FileStat.Type.FILE, FileStat.Type.DIRECTORY, FileStat.Type.SYMLINK, FileStat.Type.FILE);
    assertThat(entries.getLast().stat()).isEqualTo(fileSystem.statPath("ø"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"missing", "missing/child", "file/child"})
  void missingEntriesThrowNoSuchFile(String path) throws IOException {
    writeFile("file", "a");
    assertMissing(() -> fileSystem.openFile(path, OpenMode.READ));
    assertMissing(() -> fileSystem.listDirectory(path));
    assertMissing(() -> fileSystem.readSymlink(path));
    assertMissing(() -> fileSystem.renamePath(path, "target"));
    assertMissing(() -> fileSystem.replaceFile("file", path, "displaced"));
    assertMissing(() -> fileSystem.deleteFile(path));
    assertMissing(() -> fileSystem.deleteDirectory(path));
    assertMissing(() -> fileSystem.isOpenForWriting(path));
  }

  @Test
  void existingTargetsAreNeverReplaced() throws IOException {
    writeFile("first", "1");
    writeFile("second", "2");
    writeFile("third", "3");
    fileSystem.createDirectory("empty");
    fileSystem.createDirectory("other");
    assertExists(() -> fileSystem.openFile("first", OpenMode.CREATE_NEW));
    assertExists(() -> fileSystem.createDirectory("first"));
    assertExists(() -> fileSystem.renamePath("second", "first"));
    assertExists(() -> fileSystem.renamePath("other", "empty"));
    assertExists(() -> fileSystem.replaceFile("first", "second", "third"));
    assertThat(readFile("first") + readFile("second") + readFile("third")).isEqualTo("123");
  }

  @Test
  void wrongTypesAreRejected() throws IOException {
    fileSystem.createDirectory("directory");
    fileSystem.createDirectory("empty");
    writeFile("directory/file", "a");
    assertThatIOException().isThrownBy(() -> fileSystem.openFile("directory", OpenMode.READ));
    assertThatIOException().isThrownBy(() -> fileSystem.listDirectory("directory/file"));
    assertThatIOException().isThrownBy(() -> fileSystem.readSymlink("directory/file"));
    assertThatIOException().isThrownBy(() -> fileSystem.deleteFile("empty"));
    assertThatIOException().isThrownBy(() -> fileSystem.deleteDirectory("directory/file"));
    assertThatIOException()
        .isThrownBy(() -> fileSystem.replaceFile("empty", "directory/file", "old"));
    assertThatIOException().isThrownBy(() -> fileSystem.renamePath("directory", "directory/child"));
    assertThatThrownBy(() -> fileSystem.deleteDirectory("directory"))
        .isInstanceOf(DirectoryNotEmptyException.class);
    fileSystem.deleteFile("directory/file");
    fileSystem.deleteDirectory("directory");
    assertThat(fileSystem.listDirectory(""))
        .extracting(DirectoryEntry::name)
        .containsExactly("empty");
  }

  @Test
  void replaceKeepsTheOldEntry() throws IOException {
    fileSystem.createDirectory("staging");
    writeFile("staging/new", "new");
    writeFile("file", "old");
    fileSystem.replaceFile("staging/new", "file", "staging/old");
    assertThat(readFile("file")).isEqualTo("new");
    assertThat(readFile("staging/old")).isEqualTo("old");
    assertThat(fileSystem.statPath("staging/new")).isNull();
  }

  @Test
  @Tag(NOT_ON_WINE)
  void symbolicLinksAreNeverFollowed() throws IOException {
    fileSystem.createDirectory("directory");
    writeFile("directory/file", "a");
    fileSystem.createSymlink("link", "directory");
    fileSystem.createSymlink("file-link", "directory/file");
    assertExists(() -> fileSystem.createSymlink("directory/file", "target"));
    assertThat(readFile("directory/file")).isEqualTo("a");
    assertThat(fileSystem.readSymlink("file-link")).isEqualTo("directory/file");
    assertThat(fileSystem.statPath("link/file")).isNull();
    assertThatIOException().isThrownBy(() -> fileSystem.listDirectory("link"));
    assertThatIOException().isThrownBy(() -> fileSystem.openFile("file-link", OpenMode.READ));
    assertThatIOException().isThrownBy(() -> fileSystem.openFile("link/new", OpenMode.CREATE_NEW));
    assertThatIOException().isThrownBy(() -> fileSystem.createDirectory("link/new"));
    assertThatIOException().isThrownBy(() -> fileSystem.renamePath("file-link", "link/new"));
    assertMissing(() -> fileSystem.openFile("link/file", OpenMode.READ_WRITE));
    assertMissing(() -> fileSystem.deleteFile("link/file"));
    fileSystem.deleteFile("file-link");
    fileSystem.deleteFile("link");
    assertThat(fileSystem.listDirectory("directory"))
        .extracting(DirectoryEntry::name)
        .containsOnly("file");
  }

  @ParameterizedTest
  @ValueSource(strings = {"..", "../a", "a/../b", "/a", "a/", "a//b", "./b", "b\0c"})
  void malformedPathsAreRejected(String path) throws IOException {
    fileSystem.createDirectory("a");
    assertThatIOException().isThrownBy(() -> fileSystem.statPath(path));
    assertThatIOException().isThrownBy(() -> fileSystem.openFile(path, OpenMode.CREATE_NEW));
    assertThatIOException().isThrownBy(() -> fileSystem.createDirectory(path));
  }

  @Test
  @Tag(NOT_ON_WINE)
  void syncSkipsMissingPathsAndLinksInSmallAndLargeBatches() throws IOException {
    fileSystem.createSymlink("link", "missing");
    List<String> paths = new ArrayList<>(List.of("", "link", "missing", "missing/child"));
    fileSystem.syncPaths(paths);
    for (int index = 0; index < 300; index++) {
      writeFile("file" + index, "a");
      paths.add("file" + index);
    }
    fileSystem.syncPaths(paths);
    assertThat(fileSystem.listDirectory("")).hasSize(301);
  }

  @Test
  void reportsNameProblemsAndUsableBytes() throws IOException {
    assertThat(fileSystem.findNameProblem("Tegning æøå.dwg")).isEmpty();
    assertThat(fileSystem.findNameProblem("x".repeat(256))).isPresent();
    assertThat(fileSystem.getUsableBytes()).isPositive();
  }

  @Test
  void writeAtomicallyCreatesReplacesAndLeavesNoOtherFile() throws IOException {
    FileOperations.ensureDirectory(fileSystem, "a/b");
    FileOperations.ensureDirectory(fileSystem, "a/b");
    writeFile("a/b/file.flette-new", "interrupted");
    FileOperations.writeAtomically(fileSystem, "a/b/file", "first".getBytes(UTF_8));
    FileOperations.writeAtomically(fileSystem, "a/b/file", "second".getBytes(UTF_8));
    assertThat(readFile("a/b/file")).isEqualTo("second");
    assertThat(fileSystem.listDirectory("a/b")).hasSize(1);
    assertExists(() -> FileOperations.ensureDirectory(fileSystem, "a/b/file"));
  }

  @Test
  void readAllReturnsTheOldContentAfterAnInterruptedReplace() throws IOException {
    writeFile("file.flette-old", "old");
    assertThat(readFile("file")).isEqualTo("old");
  }

  @Test
  @Tag(NOT_ON_WINE)
  void watcherReportsWritesRenamesAndDeletes() throws IOException {
    fileSystem.createDirectory("directory");
    try (Watcher watcher = startWatcher("", "directory", "directory")) {
      writeFile("directory/file", "a");
      waitForEvent(Kind.CHANGED, "directory/file");
      fileSystem.renamePath("directory/file", "moved");
      waitForEvent(Kind.REMOVED, "directory/file");
      waitForEvent(Kind.CHANGED, "moved");
      fileSystem.createSymlink("link", "moved");
      waitForEvent(Kind.CHANGED, "link");
      fileSystem.deleteFile("moved");
      waitForEvent(Kind.REMOVED, "moved");
      assertThatIOException().isThrownBy(() -> watcher.addDirectory("missing"));
    }
  }

  @Test
  @Tag(NOT_ON_WINE)
  void watcherReportsTheNewPathOfAMovedDirectoryOnceRegistered() throws IOException {
    FileOperations.ensureDirectory(fileSystem, "old/child");
    try (Watcher watcher = startWatcher("", "old", "old/child")) {
      fileSystem.renamePath("old", "new");
      waitForEvent(Kind.REMOVED, "old");
      waitForEvent(Kind.CHANGED, "new");
      writeFile("new/child/unwatched", "a");
      watcher.addDirectory("new/child");
      writeFile("new/child/file", "a");
      waitForEvent(Kind.CHANGED, "new/child/file");
      assertThat(events).noneMatch(event -> event.path().startsWith("old/child/"));
    }
  }

  protected Watcher startWatcher(String... directories) throws IOException {
    Watcher watcher = fileSystem.createWatcher(getScheduler(), events::addAll);
    for (String directory : directories) {
      watcher.addDirectory(directory);
    }
    return watcher;
  }

  protected void waitForEvent(Kind kind, String path) {
    waitUntil(() -> events.contains(new Event(kind, path)));
  }

  protected void writeFile(String path, String content) throws IOException {
    try (FileHandle file = fileSystem.openFile(path, OpenMode.CREATE_NEW)) {
      file.writeBytes(0, ByteBuffer.wrap(content.getBytes(UTF_8)));
    }
  }

  protected String readFile(String path) throws IOException {
    return new String(FileOperations.readAll(fileSystem, path), UTF_8);
  }

  private static void assertMissing(ThrowingCallable operation) {
    assertThatThrownBy(operation).isInstanceOf(NoSuchFileException.class);
  }

  private static void assertExists(ThrowingCallable operation) {
    assertThatThrownBy(operation).isInstanceOf(FileAlreadyExistsException.class);
  }
}
