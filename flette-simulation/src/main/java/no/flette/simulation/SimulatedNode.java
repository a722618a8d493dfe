package no.flette.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import no.flette.platform.Clock;
import no.flette.platform.Environment;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.net.Fingerprint;
import no.flette.platform.net.Network;
import no.flette.platform.store.KeyValueStore;

/**
 * One machine that runs one process at a time.
 *
 * <p>The environment, network, file systems and stores belong to the current process. {@link
 * #crashNode} and {@link #losePower} invalidate them. To restart, get them again and start the
 * program.
 */
public final class SimulatedNode {
  public static final DelayRange DEFAULT_WORK_DELAY =
      DelayRange.of(Duration.ofNanos(10_000), Duration.ofMillis(5));

  /** An image of all disks and stores. It can be restored on any node, any number of times. */
  public static final class Snapshot {
    private final Map<String, SimulatedDisk.Snapshot> disks = new TreeMap<>();
    private final Map<String, StoreState> stores = new TreeMap<>();

    private Snapshot() {}
  }

  private final SimulatedWorld world;
  private final String name;
  private final SplittableRandom random;
  private final Map<String, SimulatedDisk> disks = new TreeMap<>();
  private final Map<String, StoreState> stores = new TreeMap<>();
  private final List<Runnable> exitListeners = new ArrayList<>();
  private final Clock clock = new NodeClock();
  private SimulatedProcess process;
  private Environment environment;
  private FileSystemProfile profile = FileSystemProfile.LINUX;
  private OperationHook operationHook = OperationHook.NONE;
  private Predicate<RuntimeException> isExpectedExit = _ -> false;
  private Predicate<RuntimeException> isRestartRequest = _ -> false;
  private Runnable startProgram = () -> {};
  private DelayRange workDelay = DEFAULT_WORK_DELAY;
  private long wallOffsetMillis;
  private long bootNanos;

  SimulatedNode(SimulatedWorld world, String name) {
    this.world = world;
    this.name = name;
    random = world.forkRandom();
    process = new SimulatedProcess(world, this, random.split());
    environment = new Environment(process, clock, random.split());
  }

  public String getName() {
    return name;
  }

  public Environment getEnvironment() {
    return environment;
  }

  /** Returns the network of a process that authenticates as {@code fingerprint}. */
  public Network getNetwork(Fingerprint fingerprint) {
    return new ProcessNetwork(world, process, fingerprint);
  }

  /**
   * Returns the process's view of a disk, which is subject to the operation hook and to crashes.
   */
  public FileSystem getFileSystem(String diskName) {
    return new ProcessFileSystem(process, diskName, getDisk(diskName));
  }

  /** Returns a disk as other programs and fault injectors see it. Creates it on first use. */
  public SimulatedDisk getDisk(String diskName) {
    return disks.computeIfAbsent(diskName, _ -> new SimulatedDisk(clock, profile, random.split()));
  }

  public KeyValueStore.Factory getStores() {
    SimulatedProcess owner = process;
    return new KeyValueStore.Factory() {
      @Override
      public KeyValueStore openStore(String storeName) throws IOException {
        owner.requireAlive();
        StoreState state = stores.computeIfAbsent(storeName, _ -> new StoreState());
        state.requireIntact(storeName);
        return new SimulatedStore(owner, storeName, state);
      }

      @Override
      public List<KeyValueStore.Row> salvageRows(String storeName, byte[] fromKey, byte[] toKey) {
        owner.requireAlive();
        return stores
            .getOrDefault(storeName, new StoreState())
            .rows
            .subMap(fromKey, toKey)
            .entrySet()
            .stream()
            .map(row -> new KeyValueStore.Row(row.getKey(), row.getValue()))
            .toList();
      }

      @Override
      public void deleteStore(String storeName) {
        owner.requireAlive();
        stores.remove(storeName);
      }
    };
  }

  /** Makes each store report damage at its next commit or open, as the real store would. */
  public void damageStores() {
    world.traceMessage(name + " has damaged stores");
    stores.values().forEach(state -> state.isDamaged = true);
  }

  /** Crashes the process, and removes the rows whose keys end with {@code keySuffix} unnoticed. */
  public void loseStoreRows(String keySuffix) {
    world.traceMessage(name + " loses the rows of " + keySuffix);
    crashNode();
    for (StoreState store : stores.values()) {
      store.syncCommits();
      store.rows.keySet().removeIf(key -> new String(key, UTF_8).endsWith(keySuffix));
    }
  }

  /**
   * Crashes the process, and removes about {@code share} of the rows. As in a device's real store
   * after its open, only a read that covers such a row reports the damage.
   */
  public void loseRandomRows(double share, RandomGenerator random) {
    world.traceMessage(name + " loses a share of " + share + " of its rows");
    crashNode();
    stores.values().forEach(store -> store.loseRows(_ -> random.nextDouble() < share));
  }

  /** Returns the size of all keys and values in this node's stores. */
  public long getStoreBytes() {
    return stores.values().stream()
        .flatMap(state -> state.rows.entrySet().stream())
        .mapToLong(row -> row.getKey().length + row.getValue().length)
        .sum();
  }

  public FileSystemProfile getFileSystemProfile() {
    return profile;
  }

  /** Sets the behavior of disks that are created later. */
  public void setFileSystemProfile(FileSystemProfile profile) {
    this.profile = profile;
  }

  public void setOperationHook(OperationHook hook) {
    operationHook = hook;
  }

  /** Sets the delay before offloaded work runs, and the delay before its result arrives. */
  public void setWorkDelay(DelayRange delay) {
    workDelay = delay;
  }

  /** Makes matching exceptions that escape a task crash the process instead of failing the run. */
  public void setExpectedExit(Predicate<RuntimeException> isExpectedExit) {
    this.isExpectedExit = isExpectedExit;
  }

  /** Models a daemon that runs {@code startProgram} after a matching exception escapes a task. */
  public void setRestartPolicy(
      Predicate<RuntimeException> isRestartRequest, Runnable startProgram) {
    this.isRestartRequest = isRestartRequest;
    this.startProgram = startProgram;
  }

  /** Registers a callback that runs after each crash and power loss. */
  public void addExitListener(Runnable listener) {
    exitListeners.add(listener);
  }

  /** Kills the process. Its connections are reset and unsynced writes survive. */
  public void crashNode() {
    world.traceMessage(name + " crashes");
    replaceProcess(false);
    exitListeners.forEach(Runnable::run);
  }

  /** Reboots without notice to the peers, and drops part of the unsynced writes. */
  public void losePower() {
    world.traceMessage(name + " loses power");
    bootNanos = world.getNanos();
    replaceProcess(true);
    disks.values().forEach(SimulatedDisk::losePower);
    stores.values().forEach(store -> store.losePower(random));
    exitListeners.forEach(Runnable::run);
  }

  /** Freezes or resumes the process. Its clocks keep running. */
  public void setPaused(boolean isPaused) {
    world.traceMessage(name + (isPaused ? " is suspended" : " resumes"));
    process.setPaused(isPaused);
  }

  /** Moves the wall clock, and so the timestamps of files, by a possibly negative offset. */
  public void shiftWallClock(Duration offset) {
    world.traceMessage(name + " shifts its wall clock by " + offset);
    wallOffsetMillis += offset.toMillis();
  }

  /** Advances the uptime and the wall clock but no timer, as a suspension of the machine does. */
  public void addSuspendedTime(Duration duration) {
    shiftWallClock(duration);
    bootNanos -= duration.toNanos();
  }

  /** Copies the disks as they are and the stores as of their last commits. */
  public Snapshot takeSnapshot() {
    Snapshot snapshot = new Snapshot();
    disks.forEach((diskName, disk) -> snapshot.disks.put(diskName, disk.takeSnapshot()));
    stores.forEach((storeName, store) -> snapshot.stores.put(storeName, store.copyCommitted()));
    return snapshot;
  }

  /** Crashes the process and replaces all disks and stores. */
  public void restoreSnapshot(Snapshot snapshot) {
    restoreStores(snapshot);
    disks.values().forEach(SimulatedDisk::replaceRoot);
    snapshot.disks.forEach((diskName, image) -> getDisk(diskName).restoreSnapshot(image));
  }

  /** Crashes the process and replaces the stores, leaving the disks as they are. */
  public void restoreStores(Snapshot snapshot) {
    crashNode();
    stores.clear();
    snapshot.stores.forEach((storeName, store) -> stores.put(storeName, store.copyCommitted()));
    stores
        .values()
        .forEach(store -> store.birthNanos = Duration.ofMillis(clock.getWallMillis()).toNanos());
  }

  /** Like {@link #restoreStores}, with a tool that preserves creation times. */
  public void restoreStoresWithBirthTimes(Snapshot snapshot) {
    restoreStores(snapshot);
    stores.values().forEach(store -> store.birthNanos = 1);
  }

  /** Crashes the process and empties all disks and stores. */
  public void wipeDisks() {
    restoreSnapshot(new Snapshot());
  }

  /** Crashes the process and deletes its stores, leaving the disks as they are. */
  public void wipeStores() {
    restoreStores(new Snapshot());
  }

  @Override
  public String toString() {
    return name;
  }

  OperationHook getOperationHook() {
    return operationHook;
  }

  DelayRange getWorkDelay() {
    return workDelay;
  }

  void handleEscapedException(RuntimeException error) {
    boolean isRestart = isRestartRequest.test(error);
    if (!isRestart && !isExpectedExit.test(error)) {
      throw new AssertionError("defect on " + name + ": " + error, error);
    }
    world.traceMessage(name + " exits: " + error.getMessage());
    crashNode();
    if (isRestart) {
      process.execute(startProgram);
    }
  }

  private void replaceProcess(boolean isPowerLoss) {
    process.killProcess(isPowerLoss);
    process = new SimulatedProcess(world, this, random.split());
    environment = new Environment(process, clock, random.split());
  }

  private final class NodeClock implements Clock {
    @Override
    public long getMonotonicNanos() {
      return world.getNanos();
    }

    @Override
    public long getUptimeMillis() {
      return world.getNanos() / 1_000_000 - bootNanos / 1_000_000;
    }

    @Override
    public long getWallMillis() {
      return SimulatedWorld.EPOCH_MILLIS + wallOffsetMillis + world.getNanos() / 1_000_000;
    }
  }
}
