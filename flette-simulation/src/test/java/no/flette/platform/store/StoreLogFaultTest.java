package no.flette.platform.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import no.flette.simulation.OperationHook;
import no.flette.simulation.SimulatedDisk;
import no.flette.simulation.SimulatedNode;
import no.flette.simulation.SimulatedWorld;
import org.junit.jupiter.api.Test;

/** The real store's log on a simulated disk, on which the platform module cannot depend. */
class StoreLogFaultTest {
  private static final String DISK = "state";

  /** Stands for the database, whose transactions are atomic and durable. */
  private long flushedCommit;

  private long durableCommit;

  @Test
  void failureAndPowerLossAtEveryStepKeepSyncedCommitsAndAreNoDamage() throws IOException {
    for (int seed = 0; seed < 1000; seed++) {
      SimulatedNode node = new SimulatedWorld(seed).addNode("node");
      SplittableRandom random = new SplittableRandom(seed);
      flushedCommit = 0;
      durableCommit = 0;
      for (int run = 0; run < 4; run++) {
        AtomicInteger remainingSteps = new AtomicInteger(random.nextInt(80));
        node.setOperationHook((_, _, _) -> {
          if (remainingSteps.getAndDecrement() <= 0) {
            throw new IOException("injected");
          }
        });
        assertThatThrownBy(() -> writeUntilFailure(node, random)).hasMessage("injected");
        if (random.nextInt(4) == 0) {
          node.crashNode();
        } else {
          node.losePower();
        }
      }
      node.setOperationHook(OperationHook.NONE);
      recoverLog(node).close();
    }
  }

  @Test
  void everyFlippedByteAndTruncationOfSyncedCommitsIsDamage() throws IOException {
    SimulatedDisk disk = new SimulatedWorld(1).addNode("node").getDisk(DISK);
    try (StoreLog log = new StoreLog(disk, "store", false)) {
      for (int index = 0; index < 3; index++) {
        appendCommit(log, 20);
      }
      log.syncCommits();
    }
    for (String name : List.of("store-log0", "store-synced")) {
      byte[] intact = disk.readFile(name);
      for (int offset = 0; offset < intact.length; offset++) {
        byte[] flipped = intact.clone();
        flipped[offset] ^= (byte) (1 << (offset % 8));
        for (byte[] damaged : List.of(flipped, Arrays.copyOf(intact, offset))) {
          disk.writeFile(name, damaged);
          assertThatThrownBy(
                  () -> {
                    try (StoreLog log = new StoreLog(disk, "store", true)) {
                      log.recoverCommits(0);
                    }
                  })
              .isInstanceOf(StoreDamagedException.class);
        }
      }
      disk.writeFile(name, intact);
    }
  }

  private StoreLog recoverLog(SimulatedNode node) throws IOException {
    StoreLog log = new StoreLog(node.getFileSystem(DISK), "store", durableCommit > 0);
    WriteBuffer recovered = log.recoverCommits(flushedCommit);
    assertThat(log.getLastCommit()).isGreaterThanOrEqualTo(durableCommit);
    assertThat(recovered.getEntries()).hasSize((int) (log.getLastCommit() - flushedCommit));
    recordFlush(log);
    log.finishRecovery();
    return log;
  }

  private void writeUntilFailure(SimulatedNode node, SplittableRandom random) throws IOException {
    StoreLog log = recoverLog(node);
    while (true) {
      appendCommit(log, random.nextInt(2000));
      if (random.nextInt(3) == 0) {
        log.syncCommits();
        durableCommit = log.getLastCommit();
      } else if (random.nextInt(4) == 0) {
        WriteAheadLog flushedLog = log.switchLog();
        recordFlush(log);
        appendCommit(log, 10);
        log.releaseLog(flushedLog, flushedCommit);
      }
    }
  }

  private void recordFlush(StoreLog log) {
    flushedCommit = log.getLastCommit();
    durableCommit = flushedCommit;
  }

  private static void appendCommit(StoreLog log, int valueBytes) throws IOException {
    CommitRecord record = new CommitRecord();
    record.addWrite(
        ByteBuffer.allocate(Long.BYTES).putLong(log.getLastCommit()).array(), new byte[valueBytes]);
    log.appendCommit(record);
  }
}
