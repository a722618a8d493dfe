package no.flette.testkit.simulator;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.SimulatedDisk.Action;
import no.flette.simulation.SimulatedNetwork;
import no.flette.testkit.simulator.Violation.Invariant;

/** Scripts in which a large file must arrive although no single attempt can transfer it. */
final class TransferScripts {
  private static final String PATH = ScriptedPhase.getPath("survey.e57");
  private static final int GROWING_FILE_BYTES = 1200 << 10;
  private static final int INTERRUPTED_FILE_BYTES = 24 << 20;

  /** The file takes 24 s at this rate, which is 3 times the interval between interruptions. */
  private static final long CONTENT_BYTES_PER_SECOND = 1 << 20;

  private static final Duration INTERRUPTION_INTERVAL = Duration.ofSeconds(8);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofMinutes(3);

  private final RunContext context;
  private final ScriptedPhase phase;
  private final SimulatedNetwork network;
  private final Workstation writer;
  private final Workstation reader;
  private boolean isComplete;

  TransferScripts(RunContext context, ScriptedPhase phase) {
    this.context = context;
    this.phase = phase;
    network = context.world.getNetwork();
    writer = phase.actors.get(0);
    reader = phase.actors.get(1);
  }

  /** A prefix must arrive while the writer keeps appending, through one handle or through many. */
  void appendContinuously() throws IOException {
    network.limitUplink(writer.device.getNode(), CONTENT_BYTES_PER_SECOND * 10 / 3);
    writeFile(GROWING_FILE_BYTES);
    FileHandle heldFile =
        context.drawChance(0.5) ? writer.disk.openFile(PATH, OpenMode.READ_WRITE) : null;
    repeatAction(
        context.sampleDuration(0.02, 0.5),
        () -> {
          if (heldFile != null) {
            appendLine(heldFile);
            return;
          }
          try (FileHandle file = writer.disk.openFile(PATH, OpenMode.READ_WRITE)) {
            appendLine(file);
          }
        });
    awaitPrefix(GROWING_FILE_BYTES + 1, RunContext.VISIBILITY_TIMEOUT);
    if (heldFile != null) {
      heldFile.close();
    }
    phase.checkStoredBytes(context.publications.getPublishedBytes(PATH));
    awaitPrefix(writer.disk.readFile(PATH).length, RunContext.VISIBILITY_TIMEOUT);
  }

  void interruptUpload() throws IOException {
    network.limitUplink(writer.device.getNode(), CONTENT_BYTES_PER_SECOND * 10 / 3);
    interruptTransfer(writer);
  }

  void interruptDownloadOnSlowDownlink() throws IOException {
    network.limitDownlink(reader.device.getNode(), CONTENT_BYTES_PER_SECOND);
    interruptTransfer(reader);
  }

  void interruptDownload() throws IOException {
    for (SimulatedServer server : context.cluster.getServers()) {
      network.limitUplink(
          server.getNode(), CONTENT_BYTES_PER_SECOND / context.scenario.serverCount());
    }
    interruptTransfer(reader);
  }

  private void interruptTransfer(Workstation workstation) throws IOException {
    writeFile(INTERRUPTED_FILE_BYTES);
    boolean isRestart = context.drawChance(0.5);
    context.world.traceMessage(workstation.name + " is interrupted; by restarts " + isRestart);
    repeatAction(
        INTERRUPTION_INTERVAL,
        isRestart
            ? workstation.device::restartProcess
            : () -> network.resetConnections(workstation.device.getNode(), 1));
    awaitPrefix(INTERRUPTED_FILE_BYTES, TRANSFER_TIMEOUT);
    phase.checkStoredBytes(INTERRUPTED_FILE_BYTES);
  }

  /** Stops the other devices, whose downloads would only cost time. */
  private void writeFile(int size) throws IOException {
    for (Workstation other : phase.actors.subList(2, phase.actors.size())) {
      other.supervisor.setHeld(true);
      other.device.getNode().crashNode();
    }
    byte[] bytes = new byte[size];
    context.random.nextBytes(bytes);
    writer.disk.writeFile(PATH, bytes);
  }

  private void appendLine(FileHandle file) throws IOException {
    byte[] line = new byte[40];
    context.random.nextBytes(line);
    file.writeBytes(file.getStat().size(), ByteBuffer.wrap(line));
  }

  /** Waits until the reader has at least the first {@code size} bytes of the writer's file. */
  private void awaitPrefix(int size, Duration timeout) throws IOException {
    context.waitUntilPasses(
        timeout,
        () -> {
          FileStat stat = reader.disk.statPath(PATH);
          if (stat == null || stat.size() < size) {
            throw new Violation(
                Invariant.I12_PROGRESS,
                "%s lacks %d bytes of %s after %s".formatted(reader.name, size, PATH, timeout));
          }
        },
        () -> {});
    isComplete = true;
    network.healPartitions();
    byte[] received = reader.disk.readFile(PATH);
    if (!Arrays.equals(received, Arrays.copyOf(writer.disk.readFile(PATH), received.length))) {
      throw new Violation(Invariant.P6_INTACT, reader.name + " shows no prefix of " + PATH);
    }
  }

  private void repeatAction(Duration interval, Action action) {
    context.scheduleAction(
        interval,
        () -> {
          if (!isComplete) {
            action.run();
            repeatAction(interval, action);
          }
        });
  }
}
