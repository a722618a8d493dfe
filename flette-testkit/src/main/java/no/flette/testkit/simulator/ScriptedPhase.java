package no.flette.testkit.simulator;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import no.flette.simulation.SimulatedDisk.Action;
import no.flette.testkit.simulator.Violation.Invariant;

/**
 * The environment of the scripts that run after convergence. They start from a known state, so they
 * require exact outcomes, and the {@link History} does not record them.
 */
final class ScriptedPhase {
  static final String DIRECTORY = "scripted";
  static final int ACTOR_COUNT = 3;

  /** Twice the 10/3 of the erasure code. */
  private static final double MAX_STORED_BYTES_PER_BYTE = 20 / 3.0;

  /** Covers segments and checkpoints. */
  private static final long METADATA_BYTES_PER_SERVER = 128 << 10;

  /** All workstations, at least {@link #ACTOR_COUNT}, in a random order. */
  final List<Workstation> actors;

  private final RunContext context;
  private final long initialStoredBytes;
  private final Set<Workstation> restartedActors = new HashSet<>();

  ScriptedPhase(RunContext context) {
    this.context = context;
    actors = new ArrayList<>(context.workstations);
    Collections.shuffle(actors, context.random);
    initialStoredBytes = context.publications.getStoredBytes();
    for (Workstation actor : actors) {
      actor.device.getNode().addExitListener(() -> restartedActors.add(actor));
    }
  }

  static String getPath(String relativePath) {
    return DIRECTORY + "/" + relativePath;
  }

  /** Requires {@code workstation} to show {@code expected}, in the format of {@link ShownTree}. */
  void checkTree(Workstation workstation, Invariant invariant, String expected) throws IOException {
    String actual = ShownTree.readTree(workstation.device, DIRECTORY).toString();
    if (!actual.equals(expected)) {
      throw new Violation(
          invariant, "%s shows [%s], expected [%s]".formatted(workstation.name, actual, expected));
    }
  }

  /** Waits until every device shows {@code expected} and has nothing left to do. */
  void awaitTree(Invariant invariant, String expected) throws IOException {
    Action check =
        () -> {
          releaseSavesOfClones();
          for (Workstation workstation : actors) {
            checkTree(workstation, invariant, expected);
          }
        };
    context.waitUntilPasses(check, () -> {});
    context.awaitSynced();
    check.run();
  }

  void releaseSavesOfClones() {
    listRestartedClones().forEach(Workstation::publishWithheldFiles);
  }

  /** Only an operation that precedes the daemon's start can be mistaken for a disk image's. */
  List<Workstation> listRestartedClones() {
    return actors.stream().filter(restartedActors::contains).filter(Workstation::hasClone).toList();
  }

  /** Bounds the shares that devices have stored during this phase. */
  void checkStoredBytes(long publishedBytes) {
    long storedBytes = context.publications.getStoredBytes() - initialStoredBytes;
    context.world.traceMessage(storedBytes + " bytes are stored for " + publishedBytes);
    if (storedBytes
        > MAX_STORED_BYTES_PER_BYTE * publishedBytes
            + METADATA_BYTES_PER_SERVER * context.scenario.serverCount()) {
      throw new Violation(
          Invariant.I12_PROGRESS,
          "devices stored %d bytes for %d published bytes".formatted(storedBytes, publishedBytes));
    }
  }
}
