package no.flette.platform.fs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.List;
import no.flette.platform.fs.NativeBuffers.Region;

/** Linux's {@code struct inotify_event}. */
record InotifyEvent(int watchNumber, int mask, int cookie, String name) {
  static final int IN_ACCESS = 0x1;
  static final int IN_MODIFY = 0x2;
  static final int IN_OPEN = 0x20;
  static final int IN_MOVED_TO = 0x80;
  static final int IN_CREATE = 0x100;
  static final int IN_Q_OVERFLOW = 0x4000;
  static final int IN_IGNORED = 0x8000;
  static final int IN_EXCL_UNLINK = 0x4000000;

  private static final int HEADER_BYTES = 16;
  private static final int MAX_EVENT_BYTES = HEADER_BYTES + 256;

  /** Opens a non-blocking event queue for the tree at {@code rootPath}. */
  static Descriptor openQueue(String rootPath) throws IOException {
    long result = Syscall.INOTIFY_INIT1.invoke(Descriptor.O_CLOEXEC | Descriptor.O_NONBLOCK);
    if (result == -Errno.EMFILE) {
      throw new FileSystemException(
          rootPath, null, "watcher limit reached; raise fs.inotify.max_user_instances");
    }
    return new Descriptor((int) Errno.checkResult(result, rootPath), rootPath);
  }

  /** Returns at most one buffer of events, and none only if {@code queue} is empty. */
  static List<InotifyEvent> readEvents(Descriptor queue) throws IOException {
    Region data = NativeBuffers.getForThread().getData();
    long result = Syscall.READ.invoke(queue.number(), data.address(), data.bytes().capacity());
    long byteCount = result == -Errno.EAGAIN ? 0 : queue.checkResult(result);
    List<InotifyEvent> events = new ArrayList<>();
    for (int offset = 0; offset < byteCount; ) {
      int nameOffset = offset + HEADER_BYTES;
      int nameLength = data.bytes().getInt(offset + 12);
      events.add(
          new InotifyEvent(
              data.bytes().getInt(offset),
              data.bytes().getInt(offset + 4),
              data.bytes().getInt(offset + 8),
              new String(data.getStringBytes(nameOffset, nameLength), UTF_8)));
      offset = nameOffset + nameLength;
    }
    return events;
  }

  /** Returns how many events with the longest name fill the buffer of {@link #readEvents}. */
  static int getMinEventsPerBuffer() {
    return NativeBuffers.getForThread().getData().bytes().capacity() / MAX_EVENT_BYTES;
  }
}
