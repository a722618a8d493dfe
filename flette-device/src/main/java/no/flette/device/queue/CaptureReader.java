package no.flette.device.queue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import no.flette.core.Content;
import no.flette.core.Hash;
import no.flette.core.PathKeys;
import no.flette.device.disk.WorkingCopy;
import no.flette.device.filter.LinkTargets;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.reconcile.DiskState;
import no.flette.device.transfer.FileChangedException;
import no.flette.grid.coding.ContentHasher;
import no.flette.grid.content.FolderContent;
import no.flette.grid.content.GridFolderContent;
import no.flette.grid.format.ItemCodec;
import no.flette.platform.Errors;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.InvalidLinkTargetException;
import no.flette.platform.fs.PartialSyncException;
import org.jspecify.annotations.Nullable;

/** Reads consistent states of files that applications may be writing. Blocking. */
public final class CaptureReader {

  private static final Duration RACE_RETRY_DELAY = Duration.ofMillis(50);

  /**
   * One path to read.
   *
   * @param local what the index has for the path
   * @param renamed the file under its previous name, if the grid has that content
   * @param delayed the save of which the spool has a delayed copy
   * @param needsHash whether the index is being rebuilt, so that even a large file must be hashed
   * @param ignoresWriters whether to read a file that is still being written
   * @param quietStat a state in which the file may be read although it is open for writing
   */
  public record Request(
      String diskPath,
      @Nullable LocalFile local,
      @Nullable Snapshot renamed,
      @Nullable Snapshot delayed,
      boolean needsHash,
      boolean ignoresWriters,
      @Nullable FileStat quietStat) {

    /** Returns a request for the present bytes of {@code diskPath}, whatever its writers do. */
    public static Request ofContent(String diskPath) {
      return new Request(diskPath, null, null, null, false, true, null);
    }
  }

  private final WorkingCopy workingCopy;
  private final FileSystem fileSystem;
  private final PathFilter filter;
  private long remainingBytes = FolderContent.MAX_BATCH_BYTES;

  private CaptureReader(WorkingCopy workingCopy, PathFilter filter) {
    this.filter = filter;
    this.workingCopy = workingCopy;
    this.fileSystem = workingCopy.fileSystem();
  }

  /** Reads a batch. Fails as a whole only if the root is missing. */
  public static List<DiskState> readBatch(
      WorkingCopy workingCopy, PathFilter filter, List<Request> requests) throws IOException {
    CaptureReader reader = new CaptureReader(workingCopy, filter);
    List<DiskState> captures = new ArrayList<>(requests.size());
    workingCopy.marker().verifyIdentity();
    for (Request request : requests) {
      try {
        captures.add(reader.readCapture(request));
      } catch (NoSuchFileException _) {
        captures.add(new DiskState.Unsettled(RACE_RETRY_DELAY));
      } catch (IOException e) {
        captures.add(
            new DiskState.Unreadable(
                Errors.describeError(e), !(e instanceof InvalidLinkTargetException)));
      }
    }
    reader.syncHashedFiles(requests, captures);
    reader.countChanges(requests, captures);
    workingCopy.verifyRoot();
    return captures;
  }

  /**
   * A matched file gets a base without being uploaded or installed, which would have synced it. If
   * a power loss then undid its content or its name, that would be published as an edit or a
   * delete. The same holds for a file that is written again with the bytes of its row.
   */
  private void syncHashedFiles(List<Request> requests, List<DiskState> captures) {
    List<Integer> positions =
        IntStream.range(0, requests.size())
            .filter(position ->
                captures.get(position) instanceof DiskState.Present present
                    && (requests.get(position).needsHash()
                        || mayBeRewritten(requests.get(position).local(), present)))
            .boxed()
            .toList();
    if (positions.isEmpty()) {
      return;
    }
    Set<String> paths = new LinkedHashSet<>();
    for (int position : positions) {
      String path = requests.get(position).diskPath();
      Collections.addAll(paths, path, PathKeys.getParent(path));
    }
    try {
      workingCopy.syncChanges(paths);
    } catch (IOException e) {
      for (int position : positions) {
        IOException cause =
            e instanceof PartialSyncException partial
                ? partial.findFailure(requests.get(position).diskPath())
                : e;
        if (cause != null) {
          captures.set(position, new DiskState.Unreadable(Errors.describeError(cause), true));
        }
      }
    }
    for (int position : positions) {
      try {
        FileChangedException.requirePresent(fileSystem, requests.get(position).diskPath());
      } catch (FileChangedException _) {
        captures.set(position, new DiskState.Unsettled(RACE_RETRY_DELAY));
      } catch (IOException e) {
        captures.set(position, new DiskState.Unreadable(Errors.describeError(e), true));
      }
    }
  }

  /**
   * New bytes are counted when they are uploaded or spooled. Any other change is counted here, or
   * an earlier image of the working copy would fit the index that has captured it.
   */
  private void countChanges(List<Request> requests, List<DiskState> captures) {
    if (IntStream.range(0, requests.size())
        .anyMatch(
            position -> isContentlessChange(requests.get(position), captures.get(position)))) {
      try {
        workingCopy.syncChanges(List.of());
      } catch (IOException _) {
        // A delete must work on a failing disk too. The queue's timer repeats the count.
      }
    }
  }

  private static boolean isContentlessChange(Request request, DiskState state) {
    LocalFile local = request.local();
    if (!(state instanceof DiskState.Present present)) {
      return state instanceof DiskState.Absent && local != null && local.isRemoved();
    }
    FileStat stat = present.stat();
    if (local == null || request.needsHash()) {
      return !request.needsHash() && stat.type() == FileStat.Type.SYMLINK;
    }
    return local.snapshot().hash().equals(present.hash())
        ? !local.snapshot().stat().permissions().matchesRecorded(stat.permissions())
            || (local.isUnpublished() && stat.type() != FileStat.Type.FILE)
        : stat.type() != FileStat.Type.FILE;
  }

  private static boolean mayBeRewritten(@Nullable LocalFile row, DiskState.Present present) {
    return row != null
        && row.snapshot().isFile()
        && row.snapshot().hash().equals(present.hash())
        && !row.snapshot().matchesStat(present.stat());
  }

  private DiskState readCapture(Request request) throws IOException {
    String path = request.diskPath();
    FileStat stat = fileSystem.statPath(path);
    if (stat == null || filter.isOmitted(path, stat, request::local)) {
      return confirmAbsent(path);
    }
    Optional<String> problem = WorkingCopy.findTypeProblem(stat);
    if (problem.isPresent()) {
      return request.local() == null
          ? new DiskState.Absent()
          : new DiskState.Unreadable(problem.get(), false);
    }
    LocalFile local = request.local();
    if (local != null && !local.isUnpublished() && local.snapshot().isCurrent(stat)) {
      return new DiskState.Present(stat, local.snapshot().hash(), false, null);
    }
    // The rename of a directory preserves its files' ctime, which proves that they are unchanged.
    Snapshot renamed = request.renamed();
    if (renamed != null && stat.changeNanos() != 0 && renamed.isCurrent(stat)) {
      return new DiskState.Present(stat, renamed.hash(), false, null);
    }
    // Decided before the read: if the tick has ended now, every later write changes the stat.
    boolean isRacy = workingCopy.isRecent(stat, WorkingCopy.getTimestampTick(stat));
    return switch (stat.type()) {
      case FILE -> readFile(request, stat, isRacy);
      case SYMLINK -> readSymlink(path, stat, isRacy);
      case DIRECTORY, OTHER -> new DiskState.Present(stat, Snapshot.DIRECTORY_HASH, false, null);
    };
  }

  /** A volume that is mounted over a directory hides its files; it does not delete them (I7). */
  private DiskState confirmAbsent(String path) throws IOException {
    FileStat ancestor = null;
    for (String directory = PathKeys.getParent(path);
        ancestor == null && !directory.isEmpty();
        directory = PathKeys.getParent(directory)) {
      ancestor = fileSystem.statPath(directory);
    }
    // The root may be back by the end of the batch. The signs of a restore remain until then.
    workingCopy.marker().verifyIdentity();
    return ancestor != null && ancestor.type() == FileStat.Type.DIRECTORY && ancestor.isMountPoint()
        ? new DiskState.Unreadable("the path is hidden by a mount point", false)
        : new DiskState.Absent();
  }

  private DiskState readSymlink(String path, FileStat stat, boolean isRacy) throws IOException {
    // Equal links of two devices must be equal items, however each spells them.
    String target = LinkTargets.spellTarget(path, fileSystem.readSymlink(path), name -> name);
    byte[] bytes = target.getBytes(StandardCharsets.UTF_8);
    if (bytes.length > ItemCodec.MAX_SYMLINK_TARGET_BYTES) {
      return new DiskState.Unreadable(
          "the link target has "
              + bytes.length
              + " bytes; the limit is "
              + ItemCodec.MAX_SYMLINK_TARGET_BYTES,
          false);
    }
    return new DiskState.Present(stat, Snapshot.hashSymlink(target), isRacy, bytes);
  }

  private DiskState readFile(Request request, FileStat stat, boolean isRacy) throws IOException {
    if (stat.size() > GridFolderContent.MAX_FILE_BYTES) {
      return new DiskState.Unreadable(
          "the file has %d bytes; the limit is %d GiB"
              .formatted(stat.size(), GridFolderContent.MAX_FILE_BYTES >> 30),
          false);
    }
    boolean isLarge = stat.size() > Content.MAX_CHUNK_BYTES;
    // A new file is empty before it shows as open, and a large one is too costly to read twice.
    if (isRacy && (isLarge || stat.size() == 0) && !request.ignoresWriters()) {
      return new DiskState.Unsettled(WorkingCopy.getTimestampTick(stat));
    }
    boolean mayHaveWriters = request.ignoresWriters() || stat.equals(request.quietStat());
    if (!mayHaveWriters && fileSystem.isOpenForWriting(request.diskPath())) {
      return new DiskState.OpenForWriting(stat);
    }
    if (isLarge
        && !request.needsHash()
        && !mayBeUnchanged(request.local(), stat)
        && !(request.renamed() != null && request.renamed().hasSizeAndTimeOf(stat))
        && !isAmbiguous(request.delayed(), stat)) {
      return new DiskState.Present(stat, null, isRacy, null);
    }
    if (!isLarge && stat.size() > remainingBytes) {
      return new DiskState.Unsettled(Duration.ZERO);
    }
    try (FileHandle file = fileSystem.openFile(request.diskPath(), FileSystem.OpenMode.READ)) {
      byte[] bytes = isLarge ? null : new byte[(int) stat.size()];
      boolean isComplete =
          bytes == null || file.readBytes(0, bytes, 0, bytes.length) == bytes.length;
      Hash hash =
          bytes == null ? ContentHasher.hashFile(file, stat.size()) : Hash.computeHash(bytes);
      // A write to a dirty page of a mapping changes no timestamp, so only a second read shows it.
      if (!isComplete
          || (mayHaveWriters && !isLarge && !hash.equals(ContentHasher.hashFile(file, stat.size())))
          || !new Snapshot(stat, hash, isRacy).matchesStat(file.getStat())) {
        return new DiskState.Unsettled(RACE_RETRY_DELAY);
      }
      remainingBytes -= bytes == null ? 0 : bytes.length;
      return new DiskState.Present(stat, hash, isRacy, bytes);
    }
  }

  /** Returns whether only the content tells if the file with {@code stat} is still {@code save}. */
  private static boolean isAmbiguous(@Nullable Snapshot save, FileStat stat) {
    return save != null
        && save.stat().size() == stat.size()
        && (stat.changeNanos() == 0 || !save.matchesStat(stat));
  }

  private static boolean mayBeUnchanged(@Nullable LocalFile local, FileStat stat) {
    return local != null
        && !local.isUnpublished()
        && local.snapshot().stat().size() == stat.size()
        && (local.ignoresAttributes() || local.snapshot().hasAttributesOf(stat));
  }
}
