package no.flette.platform.fs;

import static no.flette.platform.fs.InotifyEvent.IN_CREATE;
import static no.flette.platform.fs.InotifyEvent.IN_EXCL_UNLINK;
import static no.flette.platform.fs.InotifyEvent.IN_IGNORED;
import static no.flette.platform.fs.InotifyEvent.IN_MODIFY;
import static no.flette.platform.fs.InotifyEvent.IN_MOVED_TO;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import no.flette.core.PathKeys;
import no.flette.platform.fs.NativeBuffers.Region;
import org.slf4j.LoggerFactory;

/** Watches directories with inotify, on one thread that blocks until an event or a close. */
final class InotifyWatcher implements Watcher {
  private static final int IN_ATTRIB = 0x4;
  private static final int IN_CLOSE_WRITE = 0x8;
  private static final int IN_MOVED_FROM = 0x40;
  private static final int IN_DELETE = 0x200;
  private static final int IN_MOVE_SELF = 0x800;
  private static final int IN_UNMOUNT = 0x2000;
  private static final int IN_Q_OVERFLOW = 0x4000;
  private static final int IN_ISDIR = 0x40000000;
  private static final int EVENT_MASK =
      IN_MODIFY
          | IN_ATTRIB
          | IN_CLOSE_WRITE
          | IN_MOVED_FROM
          | IN_MOVED_TO
          | IN_CREATE
          | IN_DELETE
          | IN_MOVE_SELF
          | IN_EXCL_UNLINK;
  private static final short POLLIN = 1;
  private static final Duration BURST_WINDOW = Duration.ofMillis(100);
  private static final int MAX_IMMEDIATE_READ_COUNT = 32;
  private static final Duration BURST_PAUSE = Duration.ofMillis(2);

  private final LinuxRoot root;
  private final EventBatcher batcher;
  private final Descriptor inotify;
  private final Descriptor closeSignal;
  private final InotifyWatches watches;
  private boolean isClosed;

  // Confined to the reader thread.
  private long windowStartNanos = System.nanoTime();
  private int windowReadCount;

  private InotifyWatcher(
      LinuxRoot root, EventBatcher batcher, Descriptor inotify, Descriptor closeSignal) {
    this.root = root;
    this.batcher = batcher;
    this.inotify = inotify;
    this.closeSignal = closeSignal;
    this.watches = new InotifyWatches(root, inotify, EVENT_MASK);
  }

  static Watcher startWatcher(LinuxRoot root, EventBatcher batcher) throws IOException {
    String path = root.resolvePath("");
    Descriptor inotify = InotifyEvent.openQueue(path);
    long result = Syscall.EVENTFD2.invoke(0, Descriptor.O_CLOEXEC);
    if (result < 0) {
      inotify.close();
    }
    var closeSignal = new Descriptor((int) Errno.checkResult(result, path), path);
    var watcher = new InotifyWatcher(root, batcher, inotify, closeSignal);
    Thread.ofPlatform().name("inotify").daemon().start(watcher::runReader);
    return watcher;
  }

  @Override
  public void addDirectory(String path) throws IOException {
    if (watches.addWatch(path) && path.isEmpty()) {
      // A lazy unmount sends no event, and leaves all watches on the former file system.
      batcher.addEvents(List.of(EventBatcher.OVERFLOW));
    }
  }

  /** Only signals the reader thread, because closing an inotify descriptor takes milliseconds. */
  @Override
  public synchronized void close() throws IOException {
    batcher.close();
    if (!isClosed) {
      isClosed = true;
      Region increment = NativeBuffers.getForThread().structure;
      increment.bytes().putLong(0, 1);
      closeSignal.checkResult(
          Syscall.WRITE.invoke(closeSignal.number(), increment.address(), Long.BYTES));
    }
  }

  private void runReader() {
    try {
      try {
        while (waitForEvents()) {
          pauseDuringBurst();
          batcher.addEvents(readEvents());
        }
      } finally {
        releaseDescriptors();
      }
    } catch (IOException e) {
      // The overflow causes a scan, whose addDirectory calls then report the failed watcher.
      LoggerFactory.getLogger(InotifyWatcher.class).warn("watching {} failed", inotify.path(), e);
      batcher.addEvents(List.of(EventBatcher.OVERFLOW));
    }
  }

  /** Lets events accumulate during an import, which otherwise wakes three threads per file. */
  private void pauseDuringBurst() {
    long nowNanos = System.nanoTime();
    if (nowNanos - windowStartNanos > BURST_WINDOW.toNanos()) {
      windowStartNanos = nowNanos;
      windowReadCount = 0;
    }
    if (++windowReadCount > MAX_IMMEDIATE_READ_COUNT) {
      LockSupport.parkNanos(BURST_PAUSE.toNanos());
    }
  }

  private void releaseDescriptors() throws IOException {
    synchronized (this) {
      isClosed = true;
    }
    try (closeSignal) {
      watches.close();
    }
  }

  /** Returns false once the watcher is closed. */
  private boolean waitForEvents() throws IOException {
    Region pollSet = NativeBuffers.getForThread().structure;
    pollSet.bytes().putInt(0, inotify.number()).putShort(4, POLLIN);
    pollSet.bytes().putInt(8, closeSignal.number()).putShort(12, POLLIN);
    inotify.checkResult(Syscall.PPOLL.invoke(pollSet.address(), 2));
    return pollSet.bytes().getShort(14) == 0;
  }

  private List<Event> readEvents() throws IOException {
    List<Event> events = new ArrayList<>();
    List<InotifyEvent> batch = InotifyEvent.readEvents(inotify);
    // The halves of a rename share a cookie. If two reads separate them, that costs one search.
    Set<Integer> unpairedCookies = new HashSet<>();
    for (InotifyEvent event : batch) {
      if (event.cookie() != 0 && !unpairedCookies.add(event.cookie())) {
        unpairedCookies.remove(event.cookie());
      }
    }
    for (InotifyEvent event : batch) {
      String directory =
          unpairedCookies.contains(event.cookie()) ? watches.findPath(event.watchNumber()) : null;
      if (directory != null) {
        events.add(new Event(Kind.UNPAIRED_RENAME, PathKeys.joinPath(directory, event.name())));
      }
      translateEvent(event.watchNumber(), event.mask(), event.name(), events);
    }
    return events;
  }

  private void translateEvent(int watchNumber, int mask, String name, List<Event> events) {
    String directory = watches.findPath(watchNumber);
    if ((mask & IN_IGNORED) != 0) {
      watches.forgetWatch(watchNumber);
    }
    boolean isRootGone = "".equals(directory) && (mask & (IN_MOVE_SELF | IN_IGNORED)) != 0;
    if (isRootGone || (mask & (IN_Q_OVERFLOW | IN_UNMOUNT)) != 0) {
      watches.removeMovedWatches("");
      events.add(EventBatcher.OVERFLOW);
    } else if (directory != null && (mask & IN_MOVE_SELF) != 0) {
      watches.removeMovedWatches(directory);
    } else if (directory != null && !name.isEmpty()) {
      String path = PathKeys.joinPath(directory, name);
      if ((mask & IN_ISDIR) != 0 && (mask & (IN_MOVED_FROM | IN_MOVED_TO)) != 0) {
        watches.removeMovedWatches(path);
      }
      if ((mask & IN_CLOSE_WRITE) != 0) {
        events.add(new Event(Kind.CLOSED, path));
      } else if ((mask & (IN_ATTRIB | IN_ISDIR)) == IN_ATTRIB) {
        events.add(new Event(Kind.ATTRIBUTES, path));
      }
      events.add(new Event(classifyEvent(mask, path), path));
    }
  }

  private Kind classifyEvent(int mask, String path) {
    if ((mask & (IN_DELETE | IN_MOVED_FROM)) != 0) {
      return Kind.REMOVED;
    }
    if ((mask & IN_ISDIR) != 0 || (mask & (IN_CREATE | IN_MODIFY)) == 0) {
      return Kind.CHANGED;
    }
    return (mask & IN_CREATE) != 0 && isCreatedWithoutOpen(path) ? Kind.CHANGED : Kind.WRITING;
  }

  /** No close event follows the creation of a link or a special file. */
  private boolean isCreatedWithoutOpen(String path) {
    try {
      Statx entry = root.statEntry(path);
      return entry != null && (entry.getType() != FileStat.Type.FILE || entry.linkCount() > 1);
    } catch (IOException _) {
      return true;
    }
  }
}
