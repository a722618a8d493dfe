package no.flette.bench.workload;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;

/**
 * A file lock between harness processes on one machine. It is shared during a run's preparation,
 * which takes Syncthing many minutes, and exclusive from the first timed section.
 */
public final class MachineLock implements Closeable {
  private final FileChannel channel;
  private FileLock lock;

  public MachineLock(Path file) throws IOException {
    channel = FileChannel.open(file, CREATE, READ, WRITE);
    lock = channel.lock(0, Long.MAX_VALUE, true);
  }

  void acquireExclusive() throws IOException {
    if (lock.isShared()) {
      lock.release();
      lock = channel.lock();
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
