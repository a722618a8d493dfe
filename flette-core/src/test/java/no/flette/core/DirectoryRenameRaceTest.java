package no.flette.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A directory's rename against deletes, while it is partly published and after a checkpoint. */
class DirectoryRenameRaceTest {
  private static final int ALL = Integer.MAX_VALUE;

  /** A log in which each call of {@link #publishCommands} is another device. */
  private static final class History {
    private final List<CommittedSegment> log = new ArrayList<>();
    private int deviceCount;
    private int syncedCount;

    /**
     * Runs {@code commands} on the last synced state, and publishes {@code recordCount} records.
     */
    History publishCommands(String commands, int recordCount) {
      deviceCount++;
      Random random = new Random(0);
      TreeDevice device = new TreeDevice(deviceCount, random);
      log.subList(0, syncedCount).forEach(device.getIndex()::mergeSegment);
      device.installNodes(1);
      random.setSeed(deviceCount);
      for (String command : commands.split(";", -1)) {
        device.captureCommand(TreeCommand.parseCommand(command));
      }
      log.addAll(device.publishQueue(recordCount, 1));
      return this;
    }

    History publishCommands(String commands) {
      return publishCommands(commands, ALL);
    }

    History syncDevices() {
      syncedCount = log.size();
      return this;
    }

    ModelFolder createCheckpoint() {
      ModelFolder folder = new ModelFolder();
      log.forEach(folder::mergeSegment);
      return folder.createCheckpoint();
    }

    String formatTree() {
      return createCheckpoint().getShownTree().formatEntries();
    }
  }

  @Test
  void survivingFilesNeverHaveTheOldName() {
    for (int recordCount = 1; recordCount <= 4; recordCount++) {
      // Two devices save the implied directory, and the deleter knows only one of those SAVEs.
      History history = createImpliedDirectory().publishCommands("save D/m m");
      int savedCount = history.log.size();
      history.publishCommands("save D/late late");
      history.syncedCount = savedCount;

      history.publishCommands("rm D/").publishCommands("mv D/ F/", recordCount);

      assertThat(history.formatTree()).as("%d records", recordCount).doesNotContain("D/m", "D/n");
    }
  }

  @Test
  void interruptedRenameKeepsEachFileWhoseRecordIsStored() {
    History history = createDirectory().publishCommands("rm D/");
    History other = createDirectory().publishCommands("rm D/");

    history.publishCommands("mv D/ F/", 2);
    // This renamer has never had D/b, which must therefore stay deleted.
    other.syncedCount--;
    other.publishCommands("mv D/ F/", 2);

    assertEqualCheckpoints(history, other, "F/ F/a=a");
  }

  @Test
  void secondDeleteOfAFileLeavesNoEvidence() {
    History history = createDirectory().publishCommands("rm D/").publishCommands("rm D/a");
    History other = createDirectory().publishCommands("rm D/").publishCommands("rm D/b");
    assertEqualCheckpoints(history, other, "");

    assertEqualCheckpoints(
        history.publishCommands("mv D/ F/"), other.publishCommands("mv D/ F/"), "F/ F/a=a F/b=b");
  }

  @Test
  void deleteOfAnImpliedDirectoryLeavesNoEvidence() {
    History history =
        createImpliedDirectory()
            .publishCommands("rm D/n; rm p")
            .publishCommands("rm p; save t t; rm t");
    History other =
        createImpliedDirectory().publishCommands("save D/t t; rm D/t").publishCommands("rm D/");
    assertEqualCheckpoints(history.publishCommands("rm p"), other.publishCommands("rm p"), "D/");

    assertEqualCheckpoints(
        history.publishCommands("mv D/ F/"), other.publishCommands("mv D/ F/"), "F/ F/n=n");
  }

  @Test
  void editBelowAnEarlierSubdirectoryKeepsTheNewName() {
    History history = createDirectory().publishCommands("mv D/ F/").syncDevices();
    int renamedCount = history.syncedCount;
    history.syncedCount = createDirectory().syncedCount;
    history.publishCommands("mkdir D/S/; save D/S/n x").syncDevices();
    history.publishCommands("save F/S/n y x");
    history.syncedCount = renamedCount;

    assertThat(history.publishCommands("rm F/").formatTree()).isEqualTo("F/ F/S/ F/S/n=y");
  }

  @Test
  void saveBelowMergedRenamesHasAValidPath() {
    String name = "n".repeat(PathKeys.MAX_NAME_BYTES - 1);
    String first = name + "1/" + name + "2/";
    String second = name + "3/" + name + "4/";
    History history =
        new History()
            .publishCommands("mkdir " + first + "; mkdir " + second + "; save D/a a")
            .syncDevices();
    history
        .publishCommands("mv D/ " + second + "D/")
        .publishCommands("mv " + name + "3/ " + first + name + "3/")
        .syncDevices();

    history.publishCommands("save " + first + second + "D/a x a");

    assertThat(history.formatTree()).contains(first + second + "D/a=x");
    assertThat(
            PathKeys.findProblem(
                history.log.getLast().segment().records().getFirst().getWrittenPath()))
        .isEmpty();
  }

  private static History createDirectory() {
    return new History().publishCommands("mkdir D/; save D/a a; save D/b b").syncDevices();
  }

  private static History createImpliedDirectory() {
    return new History()
        .publishCommands("mkdir D/; save p p")
        .syncDevices()
        .publishCommands("save D/n n")
        .publishCommands("rm D/")
        .syncDevices();
  }

  private static void assertEqualCheckpoints(History first, History second, String expectedTree) {
    assertThat(first.createCheckpoint().getKnowledge())
        .isEqualTo(second.createCheckpoint().getKnowledge());
    assertThat(first.createCheckpoint().getCanonicalStates())
        .isEqualTo(second.createCheckpoint().getCanonicalStates());
    assertThat(first.formatTree()).isEqualTo(expectedTree);
  }
}
