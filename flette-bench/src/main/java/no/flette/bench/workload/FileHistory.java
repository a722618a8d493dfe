package no.flette.bench.workload;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The versions of one file, and when each reached its slowest reader. Thread-safe; no I/O. */
final class FileHistory {
  /** A file changes its writer only after it has been the same everywhere for this long. */
  static final long WRITER_CHANGE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** One save. The times are guarded by the history, and final once it is complete. */
  static final class Version {
    final byte[] bytes;
    final int writer;
    long closeNanos;
    long arrivalNanos;

    private Version(byte[] bytes, int writer) {
      this.bytes = bytes;
      this.writer = writer;
    }
  }

  private final List<Version> versions = new ArrayList<>();
  private final int[] versionIndexByDevice;

  FileHistory(byte[] initialBytes, int deviceCount) {
    versions.add(new Version(initialBytes, 0));
    versionIndexByDevice = new int[deviceCount];
  }

  /**
   * Adds a version before it is written. Its writer is {@code preferredWriter} only if that device
   * has seen the previous version, so no two saves are concurrent and any conflict is false.
   */
  synchronized Version addVersion(byte[] bytes, int preferredWriter, long nowNanos) {
    Version previous = versions.getLast();
    boolean canChangeWriter =
        versions.size() == 1
            || (isComplete() && nowNanos - previous.arrivalNanos >= WRITER_CHANGE_DELAY_NANOS);
    Version version = new Version(bytes, canChangeWriter ? preferredWriter : previous.writer);
    versionIndexByDevice[version.writer] = versions.size();
    versions.add(version);
    return version;
  }

  synchronized boolean isCurrent(int device) {
    return versionIndexByDevice[device] == versions.size() - 1;
  }

  synchronized boolean isComplete() {
    return Arrays.stream(versionIndexByDevice).allMatch(index -> index == versions.size() - 1);
  }

  /**
   * Records the bytes that a device showed. The versions that they supersede have arrived too.
   *
   * @throws IOException if the bytes were never on the writer's disk, or are an older version
   */
  synchronized void recordObservation(int device, byte[] bytes, long nowNanos) throws IOException {
    int previousIndex = versionIndexByDevice[device];
    List<Version> candidates = versions.subList(previousIndex, versions.size());
    for (int offset = 0; offset < candidates.size(); offset++) {
      if (Arrays.equals(candidates.get(offset).bytes, bytes)) {
        candidates.subList(1, offset + 1).forEach(version -> version.arrivalNanos = nowNanos);
        versionIndexByDevice[device] = previousIndex + offset;
        return;
      }
    }
    // A save truncates and then writes, so a prefix of a newer version did exist on the writer.
    if (candidates.stream()
        .skip(1)
        .noneMatch(version -> Arrays.mismatch(version.bytes, bytes) == bytes.length)) {
      throw new IOException(
          "device %d shows %d bytes that are neither version %d nor a later one"
              .formatted(device, bytes.length, previousIndex));
    }
  }
}
