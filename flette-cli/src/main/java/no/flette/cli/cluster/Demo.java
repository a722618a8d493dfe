package no.flette.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import no.flette.cli.api.Deadline;
import no.flette.cli.api.DeviceClient;
import no.flette.cli.api.WaitCondition;
import no.flette.cli.home.Directories;
import no.flette.cli.home.HomeLock;
import no.flette.device.DeviceApi.Conflict;
import no.flette.device.DeviceApi.ConflictVersion;
import no.flette.platform.Errors;

/** Runs the main job on a temporary cluster of real processes and verifies each step. */
public final class Demo {
  private static final int SERVER_COUNT = 10;
  private static final int DEVICE_COUNT = 3;
  private static final int KILLED_SERVER_COUNT = 7;
  private static final int MODEL_BYTES = 5 << 20;
  private static final String FOLDER = "projects";
  private static final String PLAN = "plan.txt";
  private static final String MODEL = "model.bin";
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);

  private final ClusterLayout layout;
  private final Consumer<String> output;
  private volatile boolean isVerified;

  private Demo(ClusterLayout layout, Consumer<String> output) {
    this.layout = layout;
    this.output = output;
  }

  /** Runs the demo. The cluster stops when the JVM exits, which covers failures and signals. */
  public static void runDemo(Consumer<String> output) throws IOException {
    ClusterLayout layout = new ClusterLayout(Files.createTempDirectory("flette-demo-"));
    ClusterInitializer.createCluster(
        layout, ClusterSpec.createLocal(SERVER_COUNT, DEVICE_COUNT, List.of(FOLDER)));
    Demo demo = new Demo(layout, output);
    Runtime.getRuntime().addShutdownHook(new Thread(demo::stopCluster));
    output.accept(
        "Starting %d servers and %d devices in %s"
            .formatted(SERVER_COUNT, DEVICE_COUNT, layout.directory()));
    new LocalCluster(layout).startNodes(() -> {});
    demo.showOverwrite();
    demo.showConflict();
    demo.showServerLoss();
    demo.isVerified = true;
    output.accept("Demo passed.");
  }

  private void showOverwrite() throws IOException {
    output.accept("1. Overwrite: d000 saves plan.txt, then d001 edits it");
    Files.writeString(getFile(0, PLAN), "first draft\n");
    syncDevices();
    verifyPlan("first draft\n");
    Files.writeString(getFile(1, PLAN), "second draft\n");
    syncDevices();
    verifyPlan("second draft\n");
    output.accept("   verified: every device has the edit, and no conflict");
  }

  private void showConflict() throws IOException {
    output.accept("2. Conflict: all 3 devices edit plan.txt offline, then reconnect");
    Set<String> edits = new TreeSet<>();
    setPaused(true);
    for (int device = 0; device < DEVICE_COUNT; device++) {
      String edit = "edited on " + layout.getDevice(device).getName() + "\n";
      Files.writeString(getFile(device, PLAN), edit);
      edits.add(edit);
    }
    setPaused(false);
    syncDevices();
    for (int device = 0; device < DEVICE_COUNT; device++) {
      Set<String> versions = new TreeSet<>();
      for (String file : listConflictFiles(device)) {
        versions.add(Files.readString(getFile(device, file)));
      }
      verifyState(versions.equals(edits), device, "versions " + edits + ", found " + versions);
    }
    listConflictFiles(0).forEach(file -> output.accept("   d000 shows " + file));
    output.accept("   verified: every device has all 3 versions, flagged as a conflict");
    getClient(2).resolveConflict(FOLDER, PLAN, PLAN);
    syncDevices();
    verifyPlan("edited on d002\n");
    output.accept("   verified: resolving on d002 cleared the conflict on every device");
  }

  private void showServerLoss() throws IOException {
    output.accept("3. Server loss: d000 saves 5 MiB while d002 is offline");
    byte[] model = new byte[MODEL_BYTES];
    new Random().nextBytes(model);
    getClient(2).setPaused(true);
    Files.write(getFile(0, MODEL), model);
    waitForDevice(0, WaitCondition.ACKNOWLEDGED);
    killNode(layout.getDevice(0));
    for (int server = 0; server < KILLED_SERVER_COUNT; server++) {
      killNode(layout.getServer(server));
    }
    output.accept("   killed d000 and 7 of the 10 servers; d002 reconnects");
    getClient(2).setPaused(false);
    Path copy = getFile(2, MODEL);
    verifyState(
        new Deadline(STEP_TIMEOUT).pollUntil(() -> Files.exists(copy))
            && Arrays.equals(Files.readAllBytes(copy), model),
        2,
        "an exact copy of " + MODEL);
    output.accept("   verified: d002 read every byte from the 3 remaining servers");
  }

  private void stopCluster() {
    try {
      // These are the daemons, including any that has not locked its home yet.
      ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);
      new LocalCluster(layout).stopNodes();
      if (isVerified) {
        Directories.deleteRecursively(layout.directory());
      } else {
        output.accept("The nodes' homes and logs remain in " + layout.directory());
      }
    } catch (IOException error) {
      output.accept("Cannot remove the cluster: " + Errors.describeError(error));
    }
  }

  private void verifyPlan(String expected) throws IOException {
    for (int device = 0; device < DEVICE_COUNT; device++) {
      String actual = Files.readString(getFile(device, PLAN));
      verifyState(actual.equals(expected), device, "'" + expected + "', found '" + actual + "'");
      verifyState(listConflictFiles(device).isEmpty(), device, "no conflict");
    }
  }

  private void verifyState(boolean isAsExpected, int device, String expected) throws IOException {
    if (!isAsExpected) {
      throw new IOException(
          "demo failed on %s: expected %s".formatted(layout.getDevice(device).getName(), expected));
    }
  }

  private List<String> listConflictFiles(int device) throws IOException {
    return getClient(device).listConflicts().stream()
        .map(Conflict::versions)
        .flatMap(List::stream)
        .map(ConflictVersion::file)
        .toList();
  }

  private void syncDevices() throws IOException {
    for (WaitCondition condition : List.of(WaitCondition.ACKNOWLEDGED, WaitCondition.SYNCED)) {
      for (int device = 0; device < DEVICE_COUNT; device++) {
        waitForDevice(device, condition);
      }
    }
  }

  private void waitForDevice(int device, WaitCondition condition) throws IOException {
    verifyState(
        getClient(device).waitUntil(condition, STEP_TIMEOUT),
        device,
        "to be %s within %d seconds".formatted(condition, STEP_TIMEOUT.toSeconds()));
  }

  private void setPaused(boolean isPaused) throws IOException {
    for (int device = 0; device < DEVICE_COUNT; device++) {
      getClient(device).setPaused(isPaused);
    }
  }

  private static void killNode(NodeProcess node) throws IOException {
    node.findProcess().ifPresent(ProcessHandle::destroyForcibly);
    if (!new Deadline(STEP_TIMEOUT).pollUntil(() -> HomeLock.findDaemon(node.home()).isEmpty())) {
      throw new IOException(node.getName() + " still runs after SIGKILL");
    }
  }

  private DeviceClient getClient(int device) {
    return new DeviceClient(layout.getDevice(device).home());
  }

  private Path getFile(int device, String name) {
    return layout.getDevice(device).home().getDefaultFolderRoot(FOLDER).resolve(name);
  }
}
