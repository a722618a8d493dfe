package no.flette.bench.workload;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import no.flette.bench.system.SyncSystem;
import no.flette.bench.system.Topology;
import no.flette.cli.api.Deadline;
import no.flette.testkit.process.CommandResult;
import no.flette.testkit.process.TestFiles;
import no.flette.testkit.process.TreeSnapshot;
import org.jspecify.annotations.Nullable;

/** One run on one system: its seeded data, and the state that every device must end in. */
public final class Trial {
  /** The device that imports. */
  public static final int WRITER = 0;

  private static final long MIN_POLL_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
  private static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Creates a file or a directory tree. */
  public interface TreeGenerator {
    void writeTree(Path path) throws IOException;
  }

  private final SyncSystem system;
  private final Topology topology;
  private final Path directory;
  private final SplittableRandom random;
  private final Duration timeout;
  private final Map<String, SortedMap<String, String>> descriptionsByFolder = new TreeMap<>();
  private @Nullable MachineLock machineLock;
  private int maxFileBytes = Integer.MAX_VALUE;

  /** Stages data in {@code directory}, which must be on the file system of the folders. */
  public Trial(SyncSystem system, Topology topology, Path directory, long seed, Duration timeout) {
    this.system = system;
    this.topology = topology;
    this.directory = directory;
    this.random = new SplittableRandom(seed);
    this.timeout = timeout;
    topology
        .folders()
        .forEach(name -> descriptionsByFolder.put(name, new ConcurrentSkipListMap<>()));
  }

  /** Writes back the dirty pages of the file system that holds {@code path}. */
  public static void syncFileSystem(Path path) throws IOException {
    CommandResult.runCommand(new ProcessBuilder("sync", "-f", path.toString())).requireSuccess();
  }

  /** Sleeps in proportion to the cost of the last poll, which bounds the load of polling. */
  static void sleepAfterPoll(long pollStartNanos) {
    LockSupport.parkNanos(
        Math.clamp(
            4 * (System.nanoTime() - pollStartNanos),
            MIN_POLL_INTERVAL_NANOS,
            MAX_POLL_INTERVAL_NANOS));
  }

  public void setMachineLock(@Nullable MachineLock machineLock) {
    this.machineLock = machineLock;
  }

  /** Scales down the files of later import trees and saves. */
  public void setMaxFileBytes(int maxFileBytes) {
    this.maxFileBytes = maxFileBytes;
  }

  public SyncSystem getSystem() {
    return system;
  }

  public Topology getTopology() {
    return topology;
  }

  public Path getDirectory() {
    return directory;
  }

  public SplittableRandom getRandom() {
    return random;
  }

  public List<Integer> listDevices() {
    return IntStream.range(0, topology.deviceCount()).boxed().toList();
  }

  public List<Integer> listReaders() {
    return listOtherDevices(WRITER);
  }

  public List<Integer> listOtherDevices(int device) {
    return listDevices().stream().filter(index -> index != device).toList();
  }

  public void startDevices(int deviceCount) throws IOException {
    system.startNodes(deviceCount, timeout);
  }

  /** Generates a file or a tree that {@code folder} is expected to contain from now on. */
  public StagedTree stageTree(String folder, String name, TreeGenerator generator)
      throws IOException {
    Path staging = Files.createTempDirectory(directory, "staging-");
    generator.writeTree(staging.resolve(name));
    StagedTree tree = StagedTree.readTree(staging, name);
    getDescriptions(folder).putAll(tree.snapshot().descriptionsByPath());
    return tree;
  }

  public StagedTree stageImportTree(String folder, String name, int fileCount) throws IOException {
    return stageTree(
        folder,
        name,
        root -> TestFiles.writeImportTree(root, fileCount, random.nextLong(), maxFileBytes));
  }

  public StagedTree stageFile(String folder, String name, long size) throws IOException {
    return stageTree(
        folder, name, file -> TestFiles.writeRandomFile(file, size, random.nextLong()));
  }

  /** Moves {@code tree} into the writer's folder and waits until all readers have it. */
  public void importTree(String folder, StagedTree tree) throws IOException {
    tree.moveInto(system.getRoot(WRITER, folder));
    waitForFiles(listReaders(), folder, tree.files());
  }

  /** Gives every device an import tree with the name {@code base}. */
  public StagedTree populateFolder(String folder, int fileCount) throws IOException {
    StagedTree tree = stageImportTree(folder, "base", fileCount);
    importTree(folder, tree);
    return tree;
  }

  /** Overwrites or creates a file with new content from the import tree's size distribution. */
  public FileStamp saveRandomFile(int device, String folder, String path) throws IOException {
    TestFiles.writeRandomFile(
        system.getRoot(device, folder).resolve(path),
        Math.min(maxFileBytes, TestFiles.drawFileSize(random)),
        random.nextLong());
    return expectFile(device, folder, path);
  }

  public void renameFile(int device, String folder, String path, String newPath)
      throws IOException {
    Path root = system.getRoot(device, folder);
    Files.move(root.resolve(path), root.resolve(newPath));
    getDescriptions(folder).put(newPath, getDescriptions(folder).remove(path));
  }

  public void deleteFile(int device, String folder, String path) throws IOException {
    Files.delete(system.getRoot(device, folder).resolve(path));
    getDescriptions(folder).remove(path);
  }

  /** Makes the file that was just written on {@code device} the expected version. Thread-safe. */
  public FileStamp expectFile(int device, String folder, String path) throws IOException {
    Path root = system.getRoot(device, folder);
    getDescriptions(folder).put(path, TreeSnapshot.describePath(root.resolve(path)));
    return FileStamp.readStamp(root, path);
  }

  /** Expects {@code tree} under {@code newName} only, and returns its files at their new paths. */
  public List<FileStamp> expectRename(String folder, StagedTree tree, String newName) {
    SortedMap<String, String> descriptions = getDescriptions(folder);
    int nameLength = tree.name().length();
    for (String path : tree.snapshot().descriptionsByPath().keySet()) {
      descriptions.put(newName + path.substring(nameLength), descriptions.remove(path));
    }
    return tree.files().stream()
        .map(file ->
            new FileStamp(
                newName + file.path().substring(nameLength), file.size(), file.modifiedTime()))
        .toList();
  }

  public void waitForFiles(List<Integer> devices, String folder, List<FileStamp> files)
      throws IOException {
    ArrivalCheck check =
        new ArrivalCheck(
            devices.stream().map(device -> system.getRoot(device, folder)).toList(), files);
    waitUntil(check::describeMissingFile, check::isComplete);
  }

  /** Polls {@code condition}. Fails after the timeout, or as soon as a process has crashed. */
  public void waitUntil(Supplier<String> description, Deadline.Condition condition)
      throws IOException {
    Deadline deadline = new Deadline(timeout);
    for (long pollNanos = System.nanoTime(); !condition.isMet(); pollNanos = System.nanoTime()) {
      system.checkNoCrash();
      if (deadline.getRemaining().isZero()) {
        throw new IOException(
            "timeout after %d s waiting for %s".formatted(timeout.toSeconds(), description.get()));
      }
      sleepAfterPoll(pollNanos);
    }
  }

  public void waitUntilSynced(List<Integer> devices) throws IOException {
    for (int device : devices) {
      system.waitUntilSynced(device, timeout);
    }
  }

  /** Keeps the work and the dirty pages of the preparation out of the next timed section. */
  public void waitUntilIdle(List<Integer> devices) throws IOException {
    waitUntilSynced(devices);
    if (machineLock != null) {
      machineLock.acquireExclusive();
    }
    syncFileSystem(directory);
  }

  /** Fails unless every device has exactly the expected entries and bytes, and no conflict. */
  public void verifyDevices() throws IOException {
    waitUntilSynced(listDevices());
    for (String folder : topology.folders()) {
      for (int device : listDevices()) {
        verifyFolder(device, folder);
      }
    }
  }

  void verifyConflictCount(int device, String folder, long expectedCount) throws IOException {
    long count = system.countConflicts(device, folder);
    if (count != expectedCount) {
      throw new IOException(
          "device %d flags %d conflicts in folder '%s', expected %d"
              .formatted(device, count, folder, expectedCount));
    }
  }

  private void verifyFolder(int device, String folder) throws IOException {
    Path root = system.getRoot(device, folder);
    TreeSnapshot actual = TreeSnapshot.readTree(root);
    actual
        .descriptionsByPath()
        .keySet()
        .removeIf(path -> Path.of(path).startsWith(system.getPrivateDirectoryName()));
    List<String> differences = new TreeSnapshot(getDescriptions(folder)).listDifferences(actual);
    if (!differences.isEmpty()) {
      throw new IOException(
          "%s differs at %d paths, first at %s"
              .formatted(root, differences.size(), differences.getFirst()));
    }
    verifyConflictCount(device, folder, 0);
  }

  private SortedMap<String, String> getDescriptions(String folder) {
    return Objects.requireNonNull(descriptionsByFolder.get(folder));
  }
}
