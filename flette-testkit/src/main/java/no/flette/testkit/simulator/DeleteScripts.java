package no.flette.testkit.simulator;

import static no.flette.testkit.simulator.ScriptedPhase.getPath;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import no.flette.testkit.simulator.Violation.Invariant;

/** Scripts in which files leave one working copy, and only some of that is a user's delete. */
final class DeleteScripts {
  private static final String INITIAL_TREE = "D/a.dwg=a D/b.dwg=b D/c.bak=c";
  private static final int ROOT_FILE_COUNT = 60;

  // A series of at most this many deletes in this time is published after this time.
  private static final int MAX_ORDINARY_DELETE_COUNT = 100;
  private static final Duration MAX_DELETE_DELAY = Duration.ofSeconds(30);

  /** Long enough for a device to capture a change and, if it can, to publish it. */
  private static final Duration CAPTURE_TIME = Duration.ofSeconds(5);

  private final RunContext context;
  private final ScriptedPhase phase;
  private final Workstation actor;
  private final Workstation observer;

  DeleteScripts(RunContext context, ScriptedPhase phase) {
    this.context = context;
    this.phase = phase;
    actor = phase.actors.get(0);
    observer = phase.actors.get(1);
  }

  /**
   * Removes more than one entry per second, and the private directory last, as {@code rm -r} may.
   */
  void removeRoot() throws IOException {
    for (int index = 0; index < ROOT_FILE_COUNT; index++) {
      actor.device.writeText(getPath("D" + index % 3 + "/" + index + ".dwg"), "v" + index);
    }
    ShownTree tree = ShownTree.readTree(actor.device, ScriptedPhase.DIRECTORY);
    phase.awaitTree(Invariant.P5_VISIBLE, tree.toString());
    Duration interval = context.sampleDuration(0.01, 0.9);
    context.world.traceMessage(actor.name + " removes its root, one entry per " + interval);
    Map<String, Long> removalNanosByPath = new HashMap<>();
    for (String path : actor.device.listEntries().reversed().keySet()) {
      actor.disk.deleteRecursively(path);
      removalNanosByPath.put(path, context.world.getNanos());
      context.world.runFor(interval);
    }
    actor.deleteAllEntries();
    boolean isSlow = MAX_DELETE_DELAY.dividedBy(interval) <= MAX_ORDINARY_DELETE_COUNT;
    long maxExpiredNanos = context.world.getNanos() - MAX_DELETE_DELAY.toNanos();
    removalNanosByPath.values().removeIf(removalNanos -> !isSlow || removalNanos > maxExpiredNanos);
    context.runChecked(
        CAPTURE_TIME, () -> checkTreeAfterRemoval(tree, removalNanosByPath.keySet()));
  }

  /**
   * The deletes of {@code expiredPaths} are expected failures; see
   * journal/bugs/slow-root-removal.md.
   */
  private void checkTreeAfterRemoval(ShownTree tree, Set<String> expiredPaths) throws IOException {
    Set<String> shownPaths = observer.device.listEntries().keySet();
    SortedMap<String, List<String>> expected = new TreeMap<>(tree.textsByPath());
    expected
        .keySet()
        .removeIf(
            path -> expiredPaths.contains(getPath(path)) && !shownPaths.contains(getPath(path)));
    phase.checkTree(observer, Invariant.I10_USER_ACTION, new ShownTree(expected).toString());
  }

  void deleteWithoutWriteAccess() throws IOException {
    createInitialTree();
    context.access.restrictAccess(actor);
    context.world.runFor(Duration.ofSeconds(1));
    actor.runStep(() -> actor.disk.deleteRecursively(getPath("D")));
    context.world.runFor(CAPTURE_TIME);
    if (context.drawChance(0.5)) {
      actor.device.getNode().crashNode();
    }
    context.access.restoreAccess(actor);
    phase.awaitTree(Invariant.I10_USER_ACTION, INITIAL_TREE);
  }

  void renameWhileIgnoreFileIsInvalid() throws IOException {
    createInitialTree();
    actor.device.writeText(IgnoreActions.FILE_NAME, IgnoreActions.INVALID_RULE);
    context.world.runFor(context.sampleDuration(0.001, 3));
    actor.disk.renamePath(getPath("D"), getPath("F"));
    context.world.runFor(CAPTURE_TIME);
    String renamedTree = INITIAL_TREE.replace("D/", "F/");
    phase.checkTree(
        observer,
        Invariant.I10_USER_ACTION,
        observer.disk.statPath(getPath("F")) == null ? INITIAL_TREE : renamedTree);
    actor.disk.deleteFile(IgnoreActions.FILE_NAME);
    phase.awaitTree(Invariant.P5_VISIBLE, renamedTree);
  }

  void excludeQueuedChanges() throws IOException {
    createInitialTree();
    actor.device.setIsolated(true);
    actor.runStep(() -> {
      actor.device.writeText(getPath("D/a.dwg"), "x");
      actor.disk.renamePath(getPath("D/b.dwg"), getPath("D/e.dwg"));
      actor.disk.deleteFile(getPath("D/c.bak"));
    });
    context.world.runFor(CAPTURE_TIME);
    actor.changeSelection(new SelectedPaths(getPath("D"), false));
    context.world.runFor(CAPTURE_TIME);
    actor.device.setIsolated(false);
    context.waitUntilPasses(
        () -> {
          phase.checkTree(observer, Invariant.P6_INTACT, "D/a.dwg=x D/e.dwg=b");
          phase.checkTree(actor, Invariant.P5_VISIBLE, "");
        },
        () -> {});
  }

  /** The ignored file stays on the other devices, and must not bring its directory back. */
  void deleteDirectoryWithIgnoredFile() throws IOException {
    createInitialTree();
    observer.device.writeText(IgnoreActions.FILE_NAME, "c.bak\n");
    context.awaitSynced();
    actor.disk.deleteRecursively(getPath("D"));
    context.world.runFor(CAPTURE_TIME);
    context.awaitSynced();
    if (actor.disk.statPath(getPath("D")) != null) {
      throw new Violation(Invariant.P2_REPLACED, "a deleted directory returns on " + actor.name);
    }
  }

  /**
   * The device with the lost row runs alone, and may write checkpoints, until its store finds the
   * damage. It does not select the files, so its working copy cannot make up for the row.
   */
  void loseIndexRow() throws IOException {
    actor.changeSelection(new SelectedPaths(ScriptedPhase.DIRECTORY, false));
    writeInitialTree(observer);
    context.awaitSynced();
    // A merge without an install is committed later.
    context.world.runFor(Duration.ofMillis(500));
    phase.actors.stream().skip(1).forEach(other -> other.device.setIsolated(true));
    // An inconsistent index may stop the device, which is safe.
    actor.device.getNode().setExpectedExit(_ -> true);
    actor.device.getNode().loseStoreRows("c.bak");
    context.world.runFor(
        CAPTURE_TIME.plus(
            context.scenario.hasShortRetention() ? context.scenario.retention() : Duration.ZERO));
    phase.actors.forEach(other -> other.device.setIsolated(false));
    context.runChecked(
        CAPTURE_TIME, () -> phase.checkTree(observer, Invariant.I11_SINGLE_ERROR, INITIAL_TREE));
    actor.device.getNode().damageStores();
    actor.changeSelection(SelectedPaths.ALL);
    phase.awaitTree(Invariant.I11_SINGLE_ERROR, INITIAL_TREE);
  }

  /** The device goes on working with any rows missing, including those of the fault phase. */
  void loseRandomRows() throws IOException {
    createInitialTree();
    Set<VersionKey> expected = listEarlierVersions(observer);
    actor.device.getNode().loseRandomRows(context.random.nextDouble(0.02, 0.2), context.random);
    observer.device.writeText(getPath("D/a.dwg"), "x");
    observer.disk.deleteFile(getPath("D/b.dwg"));
    actor.device.writeText(getPath("D/e.dwg"), "e");
    phase.awaitTree(Invariant.I10_USER_ACTION, "D/a.dwg=x D/c.bak=c D/e.dwg=e");
    Set<VersionKey> actual = listEarlierVersions(observer);
    if (!actual.equals(expected)) {
      throw new Violation(
          Invariant.I10_USER_ACTION,
          "%s shows %s, expected %s".formatted(observer.name, actual, expected));
    }
  }

  /** No server has space above its reserve, so only a delete can ever free some. */
  void deleteOnFullGrid() throws IOException {
    createInitialTree();
    List<SimulatedServer> servers = context.cluster.getServers();
    servers.forEach(server -> server.getDisk().setUsableBytes(Simulation.RESERVED_BYTES));
    observer.device.writeText(getPath("D/b.dwg"), "x");
    context.world.runFor(context.sampleDuration(0.001, 5));
    actor.disk.deleteFile(getPath("D/a.dwg"));
    String tree = "D/b.dwg=x D/c.bak=c";
    context.waitUntilPasses(
        () -> phase.checkTree(observer, Invariant.I12_PROGRESS, tree), () -> {});
    servers.forEach(server -> server.getDisk().setUsableBytes(DeviceFaults.FREE_DISK_BYTES));
    phase.awaitTree(Invariant.P6_INTACT, tree);
  }

  private static Set<VersionKey> listEarlierVersions(Workstation workstation) throws IOException {
    return WorkingCopyReader.collectKeys(
        workstation.reader.listVersions(path -> !path.startsWith(ScriptedPhase.DIRECTORY)));
  }

  private void createInitialTree() throws IOException {
    writeInitialTree(context.chooseElement(phase.actors));
    phase.awaitTree(Invariant.P5_VISIBLE, INITIAL_TREE);
  }

  private static void writeInitialTree(Workstation author) throws IOException {
    for (String name : List.of("a.dwg", "b.dwg", "c.bak")) {
      author.device.writeText(getPath("D/" + name), name.substring(0, 1));
    }
  }
}
