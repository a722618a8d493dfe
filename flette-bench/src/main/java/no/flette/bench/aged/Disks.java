package no.flette.bench.aged;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import no.flette.cli.home.Directories;
import no.flette.testkit.process.ClusterNode;
import no.flette.testkit.process.CommandResult;

/** File systems of a given size or speed for the servers' data. They require Linux and root. */
final class Disks implements Closeable {
  private static final Path CGROUP_ROOT = Path.of("/sys/fs/cgroup/blkio");
  private static final int OPERATIONS_PER_SECOND = 200;
  private static final int BYTES_PER_SECOND = 150 << 20;
  private static final long EVICTION_INTERVAL_SECONDS = 2;

  private record SlowDisk(String deviceNumber, Path cgroup) {}

  private final List<Path> mountPoints = new ArrayList<>();
  private final Map<ClusterNode, SlowDisk> slowDisks = new ConcurrentHashMap<>();
  private final ScheduledExecutorService evictor = Executors.newSingleThreadScheduledExecutor();

  static String runProgram(String... command) throws IOException {
    return CommandResult.runCommand(new ProcessBuilder(command)).requireSuccess();
  }

  /** Gives a server that has no data an empty tmpfs of {@code sizeBytes}. */
  void mountSizedDisk(ClusterNode server, long sizeBytes) throws IOException {
    Path directory = Files.createDirectories(server.getStorageDirectory());
    runProgram("mount", "-t", "tmpfs", "-o", "size=" + sizeBytes, "tmpfs", directory.toString());
    mountPoints.add(directory);
  }

  /** Moves a stopped server's data to ext4 on a loop device. */
  void mountSlowDisk(ClusterNode server) throws IOException {
    String directory = server.getStorageDirectory().toString();
    String image = directory + ".img";
    runProgram(
        "mkfs.ext4", "-q", "-T", "largefile", "-J", "size=32", "-d", directory, image, "64G");
    Directories.deleteRecursively(server.getStorageDirectory());
    Files.createDirectory(server.getStorageDirectory());
    runProgram("mount", "-o", "loop,noinit_itable", image, directory);
    mountPoints.add(server.getStorageDirectory());
    String name = "flette-%d-%s".formatted(ProcessHandle.current().pid(), server);
    SlowDisk disk =
        new SlowDisk(
            runProgram("mountpoint", "-d", directory).strip(),
            Files.createDirectory(CGROUP_ROOT.resolve(name)));
    slowDisks.put(server, disk);
    setLimits(disk, OPERATIONS_PER_SECOND, BYTES_PER_SECOND);
    var _ =
        evictor.scheduleWithFixedDelay(
            () -> evictIndex(server), 0, EVICTION_INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  /** Applies the limits of the server's slow disk, if it has one, to its current process. */
  void throttleProcess(ClusterNode server) throws IOException {
    SlowDisk disk = slowDisks.get(server);
    if (disk != null) {
      Files.writeString(disk.cgroup().resolve("cgroup.procs"), server.getProcessId() + "\n");
    }
  }

  /** Returns the reads and writes that the server's slow disk has completed, or 0 without one. */
  long countOperations(ClusterNode server) throws IOException {
    SlowDisk disk = slowDisks.get(server);
    if (disk == null) {
      return 0;
    }
    String[] fields =
        Files.readString(Path.of("/sys/dev/block", disk.deviceNumber(), "stat"))
            .strip()
            .split(" +", -1);
    return Long.parseLong(fields[0]) + Long.parseLong(fields[4]);
  }

  void removeLimits() throws IOException {
    evictor.close();
    for (SlowDisk disk : slowDisks.values()) {
      setLimits(disk, 0, 0);
    }
  }

  /** The servers must have exited. */
  @Override
  public void close() throws IOException {
    evictor.close();
    for (SlowDisk disk : slowDisks.values()) {
      Files.delete(disk.cgroup());
    }
    for (Path mountPoint : mountPoints) {
      runProgram("umount", mountPoint.toString());
    }
  }

  private static void setLimits(SlowDisk disk, int operationsPerSecond, int bytesPerSecond)
      throws IOException {
    for (String prefix : List.of("blkio.throttle.read_", "blkio.throttle.write_")) {
      Files.writeString(
          disk.cgroup().resolve(prefix + "iops_device"),
          disk.deviceNumber() + " " + operationsPerSecond);
      Files.writeString(
          disk.cgroup().resolve(prefix + "bps_device"), disk.deviceNumber() + " " + bytesPerSecond);
    }
  }

  /** Drops the index's clean pages from the page cache, as if it did not fit. */
  private static void evictIndex(ClusterNode server) {
    try {
      runProgram(
          "dd",
          "if=" + server.getStorageDirectory().resolve("index.db"),
          "iflag=nocache",
          "count=0");
    } catch (IOException _) {
      // A wiped server has no index until its next start.
    }
  }
}
