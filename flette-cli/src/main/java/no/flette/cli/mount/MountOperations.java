package no.flette.cli.mount;

import static no.flette.cli.mount.ErrnoException.callLibc;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.regex.Pattern;
import no.flette.core.CopyNames;
import no.flette.core.PathKeys;
import no.flette.platform.Errors;
import org.cryptomator.jfuse.api.DirFiller;
import org.cryptomator.jfuse.api.Errno;
import org.cryptomator.jfuse.api.FileInfo;
import org.cryptomator.jfuse.api.FuseOperations;
import org.cryptomator.jfuse.api.Stat;
import org.cryptomator.jfuse.api.Statvfs;
import org.cryptomator.jfuse.api.TimeSpec;
import org.jspecify.annotations.Nullable;

/** Translates the calls of FUSE for an {@link OverlayTree}, and its failures into error numbers. */
final class MountOperations implements FuseOperations {
  private static final long UTIME_OMIT = (1L << 30) - 2;
  private static final int O_APPEND = 02000;
  private static final int RWF_APPEND = 0x10;

  /** The programs that read every file that they list. */
  private static final Pattern INDEXER =
      Pattern.compile("tracker-.*|localsearch-.*|baloo_.*|recollindex|tumblerd|.*thumbnailer.*");

  private interface Call {
    int execute(String path) throws IOException, ReflectiveOperationException;
  }

  private interface Action {
    void execute(String path) throws IOException, ReflectiveOperationException;
  }

  private final OverlayTree tree;
  private final ConfiguredRoot root;
  private final Errno errno;
  private final IntSupplier getCallerId;
  private final Consumer<String> reportError;

  MountOperations(
      OverlayTree tree,
      ConfiguredRoot root,
      Errno errno,
      IntSupplier getCallerId,
      Consumer<String> reportError) {
    this.tree = tree;
    this.root = root;
    this.errno = errno;
    this.getCallerId = getCallerId;
    this.reportError = reportError;
  }

  @Override
  public Errno errno() {
    return errno;
  }

  @Override
  public Set<Operation> supportedOperations() {
    return EnumSet.of(
        Operation.CHMOD,
        Operation.CHOWN,
        Operation.CREATE,
        Operation.FSYNC,
        Operation.FSYNCDIR,
        Operation.GET_ATTR,
        Operation.MKDIR,
        Operation.OPEN,
        Operation.READ,
        Operation.READLINK,
        Operation.READ_DIR,
        Operation.RELEASE,
        Operation.RENAME,
        Operation.RMDIR,
        Operation.STATFS,
        Operation.SYMLINK,
        Operation.TRUNCATE,
        Operation.UNLINK,
        Operation.UTIMENS,
        Operation.WRITE);
  }

  @Override
  public int getattr(String fusePath, Stat stat, @Nullable FileInfo info) {
    return runAction(
        fusePath,
        path ->
            (info == null ? tree.getStatus(path) : FileStatus.readDescriptor(getDescriptor(info)))
                .writeTo(stat));
  }

  @Override
  public int readdir(String fusePath, DirFiller filler, long offset, FileInfo info, int flags) {
    return runAction(
        fusePath,
        path -> {
          filler.fill(".");
          filler.fill("..");
          for (String name : tree.listNames(path)) {
            filler.fill(name);
          }
        });
  }

  @Override
  public int readlink(String fusePath, ByteBuffer buffer, long length) {
    return runAction(
        fusePath,
        path -> {
          byte[] target = tree.readLink(path).getBytes(StandardCharsets.UTF_8);
          buffer.put(target, 0, Math.min(target.length, buffer.remaining() - 1)).put((byte) 0);
        });
  }

  @Override
  public int open(String fusePath, FileInfo info) {
    return runAction(
        fusePath,
        path -> {
          if (!tree.isReal(path) && isCalledByIndexer()) {
            throw new ErrnoException(ErrnoException.EACCES);
          }
          info.setFh(tree.openFile(path, info.getFlags()));
        });
  }

  @Override
  public int create(String fusePath, int mode, FileInfo info) {
    return runAction(fusePath, path -> info.setFh(tree.createFile(path, info.getFlags(), mode)));
  }

  @Override
  public int read(String fusePath, ByteBuffer buffer, long count, long offset, FileInfo info) {
    return runCall(
        fusePath,
        _ -> {
          tree.recordRead(getDescriptor(info));
          return transferBytes("pread", buffer, offset, info);
        });
  }

  @Override
  public int write(String fusePath, ByteBuffer buffer, long count, long offset, FileInfo info) {
    return runCall(
        fusePath,
        path ->
            (info.getFlags() & O_APPEND) != 0
                ? tree.writeDescriptor(
                    path, getDescriptor(info), Long.MAX_VALUE, () -> appendBytes(buffer, info))
                : tree.writeDescriptor(
                    path,
                    getDescriptor(info),
                    offset,
                    () -> transferBytes("pwrite", buffer, offset, info)));
  }

  @Override
  public int fsync(String fusePath, int isDataOnly, FileInfo info) {
    return runAction(fusePath, _ -> callLibc("fsync", getDescriptor(info)));
  }

  @Override
  public int fsyncdir(@Nullable String fusePath, int isDataOnly, FileInfo info) {
    return fusePath == null
        ? 0
        : runAction(
            fusePath,
            path -> {
              tree.applyPendingDeletes();
              if (tree.isReal(path)) {
                try (FileChannel directory = FileChannel.open(tree.getRealPath(path))) {
                  directory.force(true);
                }
              }
            });
  }

  @Override
  public int release(String fusePath, FileInfo info) {
    return translateErrors(fusePath, _ -> tree.closeDescriptor(getDescriptor(info)));
  }

  @Override
  public int truncate(String fusePath, long size, @Nullable FileInfo info) {
    return runAction(
        fusePath,
        path -> {
          if (info == null) {
            tree.truncateFile(path, size);
          } else {
            tree.truncateDescriptor(path, getDescriptor(info), size);
          }
        });
  }

  @Override
  public int mkdir(String fusePath, int mode) {
    return runCall(fusePath, path -> callLibc("mkdir", tree.fetchParent(path), mode));
  }

  @Override
  public int symlink(String target, String fusePath) {
    return runCall(fusePath, path -> callLibc("symlink", target, tree.fetchParent(path)));
  }

  @Override
  public int unlink(String fusePath) {
    return runAction(fusePath, tree::deleteFile);
  }

  @Override
  public int rmdir(String fusePath) {
    return runAction(fusePath, tree::deleteDirectory);
  }

  @Override
  public int rename(String source, String target, int flags) {
    return runAction(source, path -> tree.renamePath(path, target.substring(1), flags));
  }

  @Override
  public int chmod(String fusePath, int mode, @Nullable FileInfo info) {
    return runCall(fusePath, path -> tree.setMode(path, mode));
  }

  @Override
  public int chown(String fusePath, int userId, int groupId, @Nullable FileInfo info) {
    return runCall(fusePath, path -> tree.setOwner(path, userId, groupId));
  }

  @Override
  public int utimens(String fusePath, TimeSpec access, TimeSpec modified, @Nullable FileInfo info) {
    return runAction(
        fusePath,
        path -> {
          Instant time = modified.getOptional().orElse(null);
          if (time != null) {
            try (Arena arena = Arena.ofConfined()) {
              MemorySegment times =
                  arena.allocateFrom(
                      ValueLayout.JAVA_LONG, 0, UTIME_OMIT, time.getEpochSecond(), time.getNano());
              tree.setTimes(path, times);
            }
          }
        });
  }

  @Override
  public int statfs(String fusePath, Statvfs result) {
    return runAction(
        fusePath,
        _ -> {
          FileStore store = Files.getFileStore(tree.getRealPath(""));
          long blockBytes = store.getBlockSize();
          result.setBsize(blockBytes);
          result.setFrsize(blockBytes);
          result.setBlocks(store.getTotalSpace() / blockBytes);
          result.setBfree(store.getUnallocatedSpace() / blockBytes);
          result.setBavail(store.getUsableSpace() / blockBytes);
          result.setNameMax(CopyNames.MAX_NAME_BYTES);
        });
  }

  private boolean isCalledByIndexer() {
    return ProcessHandle.of(getCallerId.getAsInt())
        .flatMap(process -> process.info().command())
        .filter(command -> INDEXER.matcher(PathKeys.getName(command)).matches())
        .isPresent();
  }

  private static int transferBytes(String function, ByteBuffer buffer, long offset, FileInfo info)
      throws IOException {
    return callLibc(
        function, getDescriptor(info), MemorySegment.ofBuffer(buffer), buffer.remaining(), offset);
  }

  /** The kernel's offset is outdated if a process has appended to the real file. */
  private static int appendBytes(ByteBuffer buffer, FileInfo info) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment vector =
          arena.allocateFrom(
              ValueLayout.JAVA_LONG, MemorySegment.ofBuffer(buffer).address(), buffer.remaining());
      return callLibc("pwritev2", getDescriptor(info), vector, 1, 0, RWF_APPEND);
    }
  }

  private static int getDescriptor(FileInfo info) {
    return (int) info.getFh();
  }

  private int runAction(String fusePath, Action action) {
    return runCall(
        fusePath,
        path -> {
          action.execute(path);
          return 0;
        });
  }

  private int runCall(String fusePath, Call call) {
    return translateErrors(
        fusePath,
        path -> {
          root.requireCurrent();
          return call.execute(path);
        });
  }

  /** An exception that reached libfuse would end the process. */
  private int translateErrors(String fusePath, Call call) {
    try {
      return call.execute(fusePath.substring(1));
    } catch (ErrnoException error) {
      return -error.getErrorNumber();
    } catch (NoSuchFileException _) {
      return -ErrnoException.ENOENT;
    } catch (AccessDeniedException _) {
      return -ErrnoException.EACCES;
    } catch (IOException error) {
      reportError.accept("%s: %s".formatted(fusePath, Errors.describeError(error)));
      return -ErrnoException.EIO;
    } catch (ReflectiveOperationException | RuntimeException error) {
      reportError.accept("%s: %s".formatted(fusePath, error));
      return -ErrnoException.EIO;
    }
  }
}
