package no.flette.bench.office;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import no.flette.bench.row.CpuMeter;
import no.flette.bench.system.Namespace;

/**
 * The state of one node at one instant, with its counters since it started.
 *
 * @param runnableThreadCount the threads that run or wait for a core
 * @param diskThreadCount the threads in an uninterruptible sleep, such as for a disk
 */
record NodeSample(
    double seconds,
    double cpuSeconds,
    long sentByteCount,
    long receivedByteCount,
    int runnableThreadCount,
    int diskThreadCount) {
  static NodeSample readSample(double seconds, long processId, Namespace namespace)
      throws IOException {
    StringBuilder states = new StringBuilder();
    try (DirectoryStream<Path> threads =
        Files.newDirectoryStream(Path.of("/proc", Long.toString(processId), "task"))) {
      for (Path thread : threads) {
        try {
          String stat = Files.readString(thread.resolve("stat"));
          states.append(stat.charAt(stat.lastIndexOf(')') + 2));
        } catch (IOException _) {
          // The thread has ended since the listing.
        }
      }
    }
    return new NodeSample(
        seconds,
        CpuMeter.readCpuSeconds(processId),
        namespace.readSentByteCount(),
        namespace.readReceivedByteCount(),
        (int) states.chars().filter(state -> state == 'R').count(),
        (int) states.chars().filter(state -> state == 'D').count());
  }
}
