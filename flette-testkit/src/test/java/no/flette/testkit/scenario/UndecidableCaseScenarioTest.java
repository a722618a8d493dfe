package no.flette.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import no.flette.device.history.HistoryApi;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.FileSystemProfile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Pairs of user histories that leave the same evidence on {@code beta} and need different outcomes.
 * Flette gives one of them its outcome, and keeps every version for the other. The arguments are in
 * journal/undecidable-cases.md.
 */
class UndecidableCaseScenarioTest extends BaseHistoryScenarioTest {
  private interface Action {
    void run() throws IOException;
  }

  /**
   * {@code expectedFiles} has "PATH=TEXT" for each file, and for each conflict copy under its
   * owner's path.
   */
  private record UserHistory(Action action, Set<String> expectedFiles) {
    UserHistory(Action action, String... expectedFiles) {
      this(action, Set.of(expectedFiles));
    }
  }

  private FileSystemProfile profile = FileSystemProfile.LINUX;
  private boolean hasAccessTimes = true;
  private Map<String, byte[]> backup;

  @Test
  void staleSaveEqualsAnExportOverTheInstalledVersion() throws IOException {
    compareHistories(
        () -> installAfterRead("notes.txt"),
        new UserHistory(() -> beta.writeText("notes.txt", "third"), "notes.txt=third"),
        new UserHistory(() -> saveBuffer("notes.txt"), "notes.txt=second", "notes.txt=third"));
  }

  @Test
  void previewEqualsAReload() throws IOException {
    Action readAndSave =
        () -> {
          readFile("a.psd");
          saveBuffer("a.psd");
        };
    compareHistories(
        () -> installAfterRead("a.psd"),
        new UserHistory(readAndSave, "a.psd=third"),
        new UserHistory(readAndSave, "a.psd=second", "a.psd=third"));
  }

  @Test
  void staleSaveEqualsAReloadWithoutAccessTimes() throws IOException {
    hasAccessTimes = false;
    profile = FileSystemProfile.WINDOWS;
    compareHistories(
        () -> installAfterRead("a.psd"),
        new UserHistory(() -> saveBuffer("a.psd"), "a.psd=second", "a.psd=third"),
        new UserHistory(
            () -> {
              readFile("a.psd");
              saveBuffer("a.psd");
            },
            "a.psd=third"));
  }

  @Test
  void longVacancyInASaveEqualsADeleteAndANewDocument() throws IOException {
    Action deleteAndSave =
        () -> {
          beta.getDisk().deleteFile("a.psd");
          runFor(61);
          saveBuffer("a.psd");
        };
    compareHistories(
        () -> installAfterRead("a.psd"),
        new UserHistory(deleteAndSave, "a.psd=second", "a.psd=third"),
        new UserHistory(deleteAndSave, "a.psd=third"));
  }

  @Test
  void longGapOfALockFileEqualsAReopenWithoutAccessTimes() throws IOException {
    hasAccessTimes = false;
    profile = FileSystemProfile.WINDOWS;
    Action lockAndSave =
        () -> {
          beta.writeText("a.dwl", "lock");
          saveBuffer("a.dwg");
        };
    compareHistories(
        () -> {
          writeAndSync(alpha, "a.dwg", "first");
          writeAndSync(beta, "a.dwl", "lock");
          writeAndSync(alpha, "a.dwg", "second");
          beta.getDisk().deleteFile("a.dwl");
          runFor(61);
        },
        new UserHistory(lockAndSave, "a.dwg=second", "a.dwg=third"),
        new UserHistory(
            () -> {
              readFile("a.dwg");
              lockAndSave.run();
            },
            "a.dwg=third"));
  }

  @Test
  void staleSaveByRenameEqualsAnImmediateReloadWithoutHardLinks() throws IOException {
    profile = FileSystemProfile.WINDOWS;
    Action saveByRename =
        () -> {
          saveBuffer("new.tmp");
          beta.getDisk().renameReplacing("new.tmp", "a.psd");
        };
    compareHistories(
        () -> {
          beta.getDisk().disableHardLinks();
          installAfterRead("a.psd");
        },
        new UserHistory(saveByRename, "a.psd=second", "a.psd=third"),
        new UserHistory(
            () -> {
              readFile("a.psd");
              saveByRename.run();
            },
            "a.psd=third"));
  }

  @Test
  void staleSaveInPlaceEqualsAReloadIfTheSavedFileIsReadFirst() throws IOException {
    profile = FileSystemProfile.MACOS;
    Action saveAndPreview =
        () -> {
          saveBuffer("a.psd");
          readFile("a.psd");
          beta.startProcess();
        };
    compareHistories(
        () -> {
          installAfterRead("a.psd");
          runFor(5);
          beta.getNode().crashNode();
        },
        new UserHistory(saveAndPreview, "a.psd=second", "a.psd=third"),
        new UserHistory(
            () -> {
              readFile("a.psd");
              saveAndPreview.run();
            },
            "a.psd=third"));
  }

  @ParameterizedTest
  @CsvSource({"LINUX", "MACOS"})
  void saveUnderALockFileEqualsAnExportWhileTheDaemonIsStopped(FileSystemProfile system)
      throws IOException {
    profile = system;
    compareHistories(
        () -> {
          writeAndSync(alpha, "a.dwg", "first");
          writeAndSync(beta, "a.dwl", "lock");
          writeAndSync(alpha, "a.dwg", "second");
          beta.getDisk().deleteFile("a.dwl");
          runFor(61);
          beta.getNode().crashNode();
        },
        new UserHistory(() -> saveBesideFile("a.dwl"), "a.dwg=second", "a.dwg=third"),
        new UserHistory(() -> saveBesideFile("b.dwl"), "a.dwg=third"));
  }

  /**
   * The other history previews the drawing, edits another one, and later exports over the first.
   */
  @ParameterizedTest
  @CsvSource({"LINUX", "MACOS"})
  void firstLockFileDuringAStopEqualsThatOfAnotherDocument(FileSystemProfile system)
      throws IOException {
    profile = system;
    compareHistories(
        () -> {
          writeAndSync(alpha, "a.dwg", "first");
          beta.getNode().crashNode();
        },
        new UserHistory(() -> saveAfterUnobservedLock("a.dwl"), "a.dwg=second", "a.dwg=third"),
        new UserHistory(() -> saveAfterUnobservedLock("b.dwl"), "a.dwg=third"));
  }

  private void installAfterUnobservedLock(String lockPath) throws IOException {
    beta.writeText(lockPath, "lock");
    readFile("a.dwg");
    beta.getDisk().deleteFile(lockPath);
    beta.startProcess();
    writeAndSync(alpha, "a.dwg", "second");
  }

  private void saveAfterUnobservedLock(String lockPath) throws IOException {
    installAfterUnobservedLock(lockPath);
    writeAndSync(beta, "a.dwl", "lock");
    saveBuffer("a.dwg");
    beta.getDisk().deleteFile("a.dwl");
  }

  /** The other history previews the drawing, and later exports over it beside another drawing. */
  @ParameterizedTest
  @CsvSource({"LINUX", "MACOS", "WINDOWS"})
  void lockFilesDuringTwoStopsEqualThoseOfAnotherDocument(FileSystemProfile system)
      throws IOException {
    profile = system;
    compareHistories(
        () -> {
          writeAndSync(alpha, "a.dwg", "first");
          beta.getNode().crashNode();
        },
        new UserHistory(() -> saveAfterTwoUnobservedLocks("b.dwl"), "a.dwg=third"),
        new UserHistory(() -> saveAfterTwoUnobservedLocks("a.dwl"), "a.dwg=second", "a.dwg=third"));
  }

  private void saveAfterTwoUnobservedLocks(String lockPath) throws IOException {
    installAfterUnobservedLock(lockPath);
    runFor(10);
    beta.getNode().crashNode();
    saveBesideFile(lockPath);
  }

  @Test
  void renameAndStaleSaveDuringAStopEqualADeleteAndANewFile() throws IOException {
    profile = FileSystemProfile.MACOS;
    compareHistories(
        () -> {
          installAfterRead("a.psd");
          runFor(5);
          beta.getNode().crashNode();
        },
        new UserHistory(
            () -> {
              beta.getDisk().renamePath("a.psd", "b.psd");
              saveByRenameAndStart("b.psd");
            },
            "a.psd=second",
            "b.psd=third"),
        new UserHistory(
            () -> {
              beta.getDisk().deleteFile("a.psd");
              saveByRenameAndStart("b.psd");
            },
            "b.psd=third"));
  }

  private void saveByRenameAndStart(String path) throws IOException {
    saveBuffer("new.tmp");
    beta.getDisk().renameReplacing("new.tmp", path);
    beta.startProcess();
  }

  private void saveBesideFile(String temporaryPath) throws IOException {
    beta.writeText(temporaryPath, "lock");
    saveBuffer("a.dwg");
    beta.getDisk().deleteFile(temporaryPath);
    beta.startProcess();
  }

  /** The source of a slow save has been published, so both files stay. */
  @ParameterizedTest
  @CsvSource({"x7.txt, 0", "x7.new, 61"})
  void renameOverAFileEqualsASaveThroughATemporaryFile(String source, int ageSeconds)
      throws IOException {
    Action renameOverFile =
        () -> {
          beta.writeText(source, "third");
          runFor(ageSeconds);
          beta.getDisk().renameReplacing(source, "b.txt");
        };
    UserHistory save = new UserHistory(renameOverFile, "c.txt=third");
    UserHistory replacement = new UserHistory(renameOverFile, "b.txt=third", "c.txt=second");
    compareHistories(
        () -> renameOffline("b.txt", "c.txt"),
        ageSeconds == 0 ? save : replacement,
        ageSeconds == 0 ? replacement : save);
  }

  @Test
  void renameWithAReusedNameEqualsTheSaveOfABundle() throws IOException {
    Action renameAndReuse =
        () -> {
          beta.getDisk().renamePath("D", "Old");
          saveBuffer("D/plan");
        };
    compareHistories(
        () -> {
          writeFiles(alpha, Map.of("D/plan", "second", "D/Scans/a", "scan"));
          restartWithSelection(beta, List.of(), List.of("D/Scans"));
          syncAfterDelay();
        },
        new UserHistory(renameAndReuse, "D/plan=third", "Old/plan=second", "D/Scans/a=scan"),
        new UserHistory(renameAndReuse, "D/plan=third", "Old/plan=second", "Old/Scans/a=scan"));
  }

  @Test
  void recreatedDirectoryWithAllFormerNamesEqualsTheSaveOfABundle() throws IOException {
    Action recreate =
        () -> {
          beta.getDisk().deleteRecursively("D");
          saveBuffer("D/a");
          saveBuffer("D/b");
        };
    compareHistories(
        this::renameDirectoryOffline,
        new UserHistory(recreate, "D/a=third", "D/b=third", "E/a=first", "E/b=second"),
        new UserHistory(recreate, "E/a=third", "E/b=third"));
  }

  @Test
  void recreatedDirectoryEqualsAnEmptiedOneWithoutInodesEventsAndBirthTimes() throws IOException {
    profile = FileSystemProfile.WINDOWS;
    compareHistories(
        () -> {
          // Both directories get one birth time, as when Windows passes it to a reused name.
          beta.getDisk().setTimestampTick(Duration.ofHours(1));
          renameDirectoryOffline();
        },
        new UserHistory(
            () -> replaceWhileStopped(List.of("D")), "D/c=third", "E/a=first", "E/b=second"),
        new UserHistory(() -> replaceWhileStopped(List.of("D/a", "D/b")), "E/c=third"));
  }

  @Test
  void newDirectoryWithTheInodeAndBirthTimeOfADeletedOneEqualsItsRename() throws IOException {
    compareHistories(
        () -> {
          // One tick of the clock covers the setup and both histories.
          beta.getDisk().setTimestampTick(Duration.ofHours(1).plusNanos(1));
          beta.getDisk().enableInodeReuse();
          alpha.getDisk().createDirectory("D");
          syncAfterDelay();
          setPaused(beta, true);
          alpha.writeText("D/n", "concurrent");
          runFor(5);
        },
        new UserHistory(() -> replaceDirectory(true), "E/n=concurrent"),
        new UserHistory(() -> replaceDirectory(false), "D/n=concurrent"));
  }

  private void replaceDirectory(boolean isRename) throws IOException {
    beta.getNode().crashNode();
    if (isRename) {
      beta.getDisk().renamePath("D", "E");
    } else {
      beta.getDisk().runDurably(() -> beta.getDisk().deleteRecursively("D"));
      beta.getDisk().createDirectory("E");
    }
    beta.startProcess();
    setPaused(beta, false);
  }

  @Test
  void secondSaveOutsideTheSelectionEqualsAnotherScanWithTheFreeName() throws IOException {
    compareHistories(
        () -> {
          restartWithSelection(beta, List.of(), List.of("Scans"));
          writeAndSync(beta, "Scans/a.pdf", "second");
          syncAfterDelay();
          assertThat(beta.readAllTexts()).isEmpty();
        },
        new UserHistory(
            () -> beta.writeText("Scans/a.pdf", "third"),
            "Scans/a.pdf=second",
            "Scans/a.pdf=third"),
        new UserHistory(() -> saveBuffer("Scans/a.pdf"), "Scans/a.pdf=third"));
  }

  @Test
  void restoreWithoutThePrivateDirectoryEqualsAnUndoFromTheBackup() throws IOException {
    compareHistories(
        this::takeBackupAndEdit,
        new UserHistory(() -> beta.writeText("plan", "first"), "plan=first", "new=new"),
        new UserHistory(() -> restoreBackup("plan"), "plan=second", "new=new"));
  }

  @Test
  void restoreThatDeletesFirstEqualsADeleteBeforeARestore() throws IOException {
    compareHistories(
        this::takeBackupAndEdit,
        new UserHistory(
            () -> {
              beta.getDisk().deleteFile("new");
              runFor(61);
              restoreBackup("");
            },
            "plan=second"),
        new UserHistory(
            () -> {
              for (String path : beta.readAllTexts().keySet()) {
                if (!backup.containsKey(path)) {
                  beta.getDisk().deleteFile(path);
                }
              }
              runFor(61);
              restoreBackup("");
            },
            "plan=second",
            "new=new"));
  }

  @Test
  void stalledRestoreEqualsASaveThroughAnOpenHandleBeforeARestore() throws IOException {
    Action truncateAndRestore =
        () -> {
          try (FileHandle file = beta.getDisk().openFile("plan", OpenMode.READ_WRITE)) {
            file.truncateFile(3);
            runFor(300);
          }
          restoreBackup("");
        };
    compareHistories(
        this::takeBackupAndEdit,
        new UserHistory(truncateAndRestore, "plan=sec", "new=new"),
        new UserHistory(truncateAndRestore, "plan=second", "new=new"));
  }

  @Test
  void renameAndRewriteAfterARestoreEqualsANewDirectoryAfterAPartialOne() throws IOException {
    compareHistories(
        this::takeBackupAndLoseRoot,
        new UserHistory(
            () -> {
              restoreBackup(".flette");
              saveBuffer("E/a");
              beta.startProcess();
            },
            "D/a=first",
            "E/a=third"),
        new UserHistory(
            () -> {
              restoreBackup("");
              beta.getDisk().renamePath("D", "E");
              saveBuffer("E/a");
              beta.startProcess();
            },
            "E/a=third"));
  }

  @Test
  void renameAndReuseAfterARestoreEqualsACopyAndAnEdit() throws IOException {
    compareHistories(
        () -> {
          takeBackupAndLoseRoot();
          alpha.writeText("D/a", "second");
        },
        new UserHistory(
            () -> {
              // The user extracts a copy of D from the backup, restores D itself, and edits that.
              restoreBackup(".flette");
              beta.writeText("E/a", "first");
              restoreBackup("D");
              saveBuffer("D/a");
              beta.startProcess();
            },
            "D/a=second",
            "D/a=third",
            "E/a=first"),
        new UserHistory(
            () -> {
              restoreBackup("");
              beta.getDisk().renamePath("D", "E");
              saveBuffer("D/a");
              beta.startProcess();
            },
            "D/a=third",
            "E/a=second"));
  }

  @Test
  void deleteAfterARestoreEqualsAPartialRestore() throws IOException {
    compareHistories(
        this::takeBackupAndLoseRoot,
        new UserHistory(
            () -> {
              restoreBackup(".flette");
              // An unrelated temporary file takes the same inode numbers.
              beta.writeText("Temporary/file", "first");
              beta.getDisk().deleteRecursively("Temporary");
              beta.startProcess();
            },
            "D/a=first"),
        new UserHistory(() -> {
          restoreBackup("");
          beta.getDisk().deleteRecursively("D");
          beta.startProcess();
        }));
  }

  @Test
  void slowRemovalOfTheRootEqualsDeletesBeforeItsRemoval() throws IOException {
    compareHistories(
        () -> writeFiles(alpha, Map.of("a", "first", "b", "second")),
        new UserHistory(() -> deleteSlowly(List.of("b", "a", ".flette"))),
        new UserHistory(
            () -> deleteSlowly(beta.getDisk().listNames("").stream().sorted().toList().reversed()),
            "a=first",
            "b=second"));
  }

  /** The later change in the withheld directory replaces the time of the move. */
  @Test
  void moveOutOfAWithheldDirectoryDuringAStopEqualsASaveByRename() throws IOException {
    compareHistories(
        () -> {
          writeAndSync(alpha, ".fletteignore", "Payroll/\n");
          writeAndSync(beta, "Payroll/march", "march");
          alpha.getDisk().deleteFile(".fletteignore");
          syncAfterDelay();
          beta.getNode().crashNode();
        },
        new UserHistory(() -> moveNewFileAndStart("bonus.tmp"), "bonus=bonus"),
        new UserHistory(() -> moveNewFileAndStart("Payroll/bonus")));
  }

  private void moveNewFileAndStart(String source) throws IOException {
    beta.writeText(source, "bonus");
    beta.getDisk().renamePath(source, "bonus");
    runFor(5);
    beta.writeText("Payroll/april", "april");
    beta.getDisk().syncAll();
    beta.startProcess();
  }

  /** One user will create {@code data/x/Payroll}; the other has the folder at {@code /data/x}. */
  @Test
  void ruleWithAnotherRootEqualsAnAnchoredRule() throws IOException {
    Action save = () -> beta.writeText("Payroll/form", "form");
    String rules = ".fletteignore=/data/x/Payroll/";
    compareHistories(
        () -> writeAndSync(alpha, ".fletteignore", "/data/x/Payroll/"),
        new UserHistory(save, rules, "Payroll/form=form"),
        new UserHistory(save, rules));
  }

  @Test
  void renameBeforeACopyEqualsADuplicateWhoseOriginalTheCopyLacks() throws IOException {
    compareHistories(
        () -> {
          writeFiles(alpha, Map.of("plan", "plan", "notes", "notes"));
          runFor(10);
          beta.getNode().crashNode();
        },
        new UserHistory(() -> copyRootAndStart(false), "notes=notes", "plan=plan", "site=plan"),
        new UserHistory(() -> copyRootAndStart(true), "notes=notes", "site=plan"));
  }

  private void copyRootAndStart(boolean isRename) throws IOException {
    // The simulated disks share their inode numbers, so each history takes one.
    beta.writeText(isRename ? "unused" : "site", "plan");
    if (isRename) {
      beta.getDisk().deleteFile("unused");
      beta.getDisk().renamePath("plan", "site");
    }
    backup = new TreeMap<>(BackupScenarioTest.readFiles(beta));
    backup.remove("plan");
    beta.getDisk().replaceRoot();
    restoreBackup("");
    beta.startProcess();
  }

  /**
   * Runs each history on a new cluster after {@code setup}. Both must end as {@code chosen}
   * expects.
   */
  private void compareHistories(Action setup, UserHistory chosen, UserHistory other)
      throws IOException {
    assertThat(other.expectedFiles()).isNotEqualTo(chosen.expectedFiles());
    assertThat(runHistory(setup, other, chosen.expectedFiles()))
        .as("evidence")
        .isEqualTo(runHistory(setup, chosen, chosen.expectedFiles()));
  }

  /**
   * Returns the evidence: the final metadata, and the digest of every event, frame and disk
   * operation of the daemons.
   */
  private List<Object> runHistory(Action setup, UserHistory history, Set<String> expectedFiles)
      throws IOException {
    startCluster(1, SERVER_COUNT, profile);
    if (!hasAccessTimes) {
      beta.getDisk().disableAccessTimes();
    }
    setup.run();
    runFor(10);

    history.action().run();
    runFor(60);
    setPaused(alpha, false);
    runFor(60);

    assertThat(gamma.readAllTexts().entrySet())
        .map(file -> file.getKey().replaceFirst("\\.conflict-[^.]*", "") + "=" + file.getValue())
        .containsExactlyInAnyOrderElementsOf(expectedFiles);
    List<Object> evidence = List.of(beta.listEntries(), cluster.getWorld().getTraceDigest());
    List<String> restorableTexts = new ArrayList<>();
    for (HistoryApi.HistoryEntry version : listVersions(gamma, "")) {
      if (version.kind().equals("file")) {
        restorableTexts.add(new String(readVersion(gamma, version), UTF_8));
      }
    }
    assertThat(history.expectedFiles())
        .map(file -> file.substring(file.indexOf('=') + 1))
        .isSubsetOf(restorableTexts);
    return evidence;
  }

  private void installAfterRead(String path) throws IOException {
    writeAndSync(alpha, path, "first");
    readFile(path);
    writeAndSync(alpha, path, "second");
  }

  private void readFile(String path) throws IOException {
    try (FileHandle file = beta.getDisk().openFile(path, OpenMode.READ)) {
      file.readBytes(0, new byte[1], 0, 1);
    }
  }

  private void saveBuffer(String path) throws IOException {
    beta.writeText(path, "third");
  }

  private void renameOffline(String source, String target) throws IOException {
    writeAndSync(alpha, source, "second");
    runFor(5);
    setPaused(alpha, true);
    alpha.getDisk().renamePath(source, target);
  }

  private void takeBackupAndEdit() throws IOException {
    writeAndSync(alpha, "plan", "first");
    runFor(10);
    backup = BackupScenarioTest.readFiles(beta);
    writeFiles(alpha, Map.of("plan", "second", "new", "new"));
    runFor(10);
    beta.restartProcess();
  }

  private void takeBackupAndLoseRoot() throws IOException {
    writeAndSync(alpha, "D/a", "first");
    runFor(10);
    backup = new TreeMap<>(BackupScenarioTest.readFiles(beta));
    beta.getNode().crashNode();
    beta.getDisk().replaceRoot();
  }

  private void restoreBackup(String prefix) throws IOException {
    for (Map.Entry<String, byte[]> file : backup.entrySet()) {
      if (file.getKey().startsWith(prefix)) {
        beta.getDisk().writeFile(file.getKey(), file.getValue());
      }
    }
  }

  private void deleteSlowly(List<String> paths) throws IOException {
    for (String path : paths) {
      beta.getDisk().deleteRecursively(path);
      runFor(61);
    }
  }

  private void renameDirectoryOffline() throws IOException {
    writeFiles(alpha, Map.of("D/a", "first", "D/b", "second"));
    runFor(5);
    setPaused(alpha, true);
    alpha.getDisk().renamePath("D", "E");
  }

  private void replaceWhileStopped(List<String> deletedPaths) throws IOException {
    beta.getNode().crashNode();
    for (String path : deletedPaths) {
      beta.getDisk().deleteRecursively(path);
    }
    saveBuffer("D/c");
    beta.startProcess();
  }
}
