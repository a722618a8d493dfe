package no.flette.testkit.simulator;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import no.flette.device.DeviceApi;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileStat;
import no.flette.simulation.FileSystemProfile;
import no.flette.testkit.simulator.ApplicationSaves.OldFile;
import no.flette.testkit.simulator.WorkingCopyReader.Role;
import no.flette.testkit.simulator.WorkingCopyReader.ShownVersion;
import org.jspecify.annotations.Nullable;

/** Chooses and performs one user's random actions. An action without a target does nothing. */
final class SimulatedUser {
  private static final int LARGE_FILE_BYTES = 3 << 20;

  /** Takes renamed directories, and is never renamed itself. */
  private static final String ARCHIVE_DIRECTORY = "Archive";

  private static final List<SelectedPaths> SELECTIONS =
      List.of(
          SelectedPaths.ALL,
          new SelectedPaths(ARCHIVE_DIRECTORY, false),
          new SelectedPaths("d", false),
          new SelectedPaths("d/e", false),
          new SelectedPaths("d", true));

  /** What a user can do. */
  enum ActionKind {
    SAVE_IN_PLACE,
    SAVE_THROUGH_TEMPORARY_FILE,
    SAVE_SLOWLY,
    SAVE_WITHOUT_SYNC,
    SAVE_EXISTING_FILE,
    SAVE_SYMLINK,
    OPEN_DOCUMENT,
    DELETE_FILE,
    RENAME_FILE,
    CREATE_EMPTY_DIRECTORY,
    DELETE_DIRECTORY,
    RENAME_DIRECTORY,
    CHANGE_CONFLICT_COPY,
    RESOLVE_CONFLICT,
    RACE_WITH_DEVICE,
    APPEND_TO_FILE,
    TOUCH_FILE,
    CHANGE_SELECTION,
    CREATE_IGNORED_FILE,
    CHANGE_IGNORE_RULES;

    /** Filters exempt paths from some checks, so most runs go without them. */
    boolean isFilter() {
      return compareTo(CHANGE_SELECTION) >= 0;
    }
  }

  private interface VersionAction {
    void run(ShownVersion version) throws IOException;
  }

  private final RunContext context;
  private final Workstation workstation;

  /** The working-copy path that the device accessed last. */
  private String accessedPath = "";

  SimulatedUser(RunContext context, Workstation workstation) {
    this.context = context;
    this.workstation = workstation;
    workstation.supervisor.setPathListener((resource, path) -> {
      if (resource.equals(SimulatedDevice.WORKING_COPY_DISK)
          && !path.isEmpty()
          && !SimulatedDevice.isPrivatePath(path)) {
        accessedPath = path;
      }
    });
  }

  void performAction(ActionKind kind) throws IOException {
    if (!canAct()) {
      return;
    }
    workstation.observeFirstScan();
    if (kind == ActionKind.SAVE_WITHOUT_SYNC) {
      workstation.runUnsyncedStep(() -> dispatchAction(kind));
    } else {
      workstation.runStep(() -> dispatchAction(kind));
    }
  }

  /** Some contents keep the size of the file that they replace, so only timestamps differ. */
  int createContent(String path) throws IOException {
    ShownVersion current = workstation.reader.findVersion(path);
    if (current != null && context.drawChance(0.2)) {
      return context.contents.deriveContent(current.key().contentId());
    }
    boolean isLarge = context.scenario.hasLargeFiles() && context.drawChance(0.1);
    return context.contents.createContent(
        context.random.nextInt(
            isLarge ? LARGE_FILE_BYTES : context.drawChance(0.05) ? 100_000 : 3000));
  }

  private boolean canAct() {
    return workstation.isAccessible() && !workstation.isResolving;
  }

  private void dispatchAction(ActionKind kind) throws IOException {
    String path = context.chooseElement(context.scenario.paths());
    switch (kind) {
      case SAVE_IN_PLACE, SAVE_THROUGH_TEMPORARY_FILE, SAVE_SLOWLY, SAVE_SYMLINK ->
          saveFile(kind, path);
      case SAVE_EXISTING_FILE, SAVE_WITHOUT_SYNC ->
          applyToFile(Role.MAIN, file -> saveFile(ActionKind.SAVE_IN_PLACE, file.diskPath()));
      case OPEN_DOCUMENT -> applyToRegularFile(workstation.saves::openDocument);
      case DELETE_FILE ->
          applyToFile(Role.MAIN, file -> workstation.editor.deleteEntry(file.diskPath()));
      case RENAME_FILE -> applyToFile(Role.MAIN, file -> renameFile(file, path));
      case CREATE_EMPTY_DIRECTORY -> {
        String parent =
            chooseDirectory(
                directory -> !directory.contains(ContentRegistry.EMPTY_DIRECTORY_PREFIX));
        workstation.editor.createEmptyDirectory(parent == null ? "" : parent + "/");
      }
      case DELETE_DIRECTORY, RENAME_DIRECTORY -> changeDirectory(kind);
      case CHANGE_CONFLICT_COPY ->
          applyToFile(Role.CONFLICT_COPY, copy -> changeConflictCopy(copy, path));
      case RESOLVE_CONFLICT -> workstation.runOnDevice(this::resolveConflict);
      case RACE_WITH_DEVICE ->
          workstation.supervisor.runAtStep(context.random.nextInt(1, 80), this::changeAccessedPath);
      case APPEND_TO_FILE -> applyToRegularFile(workstation.editor::appendToFile);
      case TOUCH_FILE -> applyToRegularFile(file -> workstation.editor.touchFile(file.diskPath()));
      case CHANGE_SELECTION -> workstation.changeSelection(context.chooseElement(SELECTIONS));
      case CREATE_IGNORED_FILE -> context.ignoreActions.createSecret(workstation);
      case CHANGE_IGNORE_RULES -> context.ignoreActions.toggleRule(workstation);
    }
  }

  private void saveFile(ActionKind kind, String path) throws IOException {
    if (!workstation.editor.prepareFilePath(path)) {
      return;
    }
    if (kind == ActionKind.SAVE_THROUGH_TEMPORARY_FILE) {
      OldFile oldFile = context.chooseElement(List.of(OldFile.values()));
      workstation.saves.saveThroughTemporaryFile(path, createContent(path), oldFile);
    } else if (kind == ActionKind.SAVE_SLOWLY) {
      workstation.saves.saveSlowlyInPlace(path, createContent(path));
    } else if (kind == ActionKind.SAVE_SYMLINK
        && !context.scenario.profiles().contains(FileSystemProfile.WINDOWS)) {
      workstation.editor.writeSymlink(path);
    } else {
      workstation.editor.writeInPlace(path, createContent(path));
    }
  }

  private void applyToRegularFile(VersionAction action) throws IOException {
    applyToFile(
        Role.MAIN,
        file -> {
          if (file.type() == FileStat.Type.FILE) {
            action.run(file);
          }
        });
  }

  private void renameFile(ShownVersion file, String target) throws IOException {
    if (!Oracle.areRelated(file.diskPath(), target)
        && workstation.editor.canChange(target)
        && workstation.editor.isObservableMove(file.key().contentId(), target)
        && workstation.editor.prepareFilePath(target)) {
      workstation.editor.renameFile(file, target);
    }
  }

  private void changeDirectory(ActionKind kind) throws IOException {
    boolean isDelete = kind == ActionKind.DELETE_DIRECTORY;
    String directory =
        chooseDirectory(path -> isDelete || !path.contains(ContentRegistry.EMPTY_DIRECTORY_PREFIX));
    if (directory == null || !workstation.editor.canChange(directory)) {
      return;
    }
    if (isDelete) {
      workstation.editor.deleteEntry(directory);
    } else if (!directory.equals(ARCHIVE_DIRECTORY)) {
      String parent = context.drawChance(0.3) ? ARCHIVE_DIRECTORY + "/" : "";
      workstation.editor.renameDirectory(directory, parent + "r" + context.contents.allocateId());
    }
  }

  private void changeConflictCopy(ShownVersion copy, String otherPath) throws IOException {
    switch (context.random.nextInt(5)) {
      case 0 -> saveFile(ActionKind.SAVE_IN_PLACE, copy.diskPath());
      case 1 -> renameFile(copy, otherPath);
      case 2 -> renameFile(copy, copy.key().path());
      default -> workstation.editor.deleteEntry(copy.diskPath());
    }
  }

  /** Runs between two storage operations of the device, on the path that it is working on. */
  void changeAccessedPath() throws IOException {
    String path = accessedPath;
    if (!canAct() || !WorkingCopyReader.isRecorded(path) || workstation.isBusy(path)) {
      return;
    }
    ShownVersion current = path.isEmpty() ? null : workstation.reader.findVersion(path);
    if (current == null
        ? !context.scenario.paths().contains(path)
        : current.role() != Role.MAIN && current.role() != Role.CONFLICT_COPY) {
      return;
    }
    context.world.traceMessage(workstation.name + " races with the device at " + path);
    workstation.editor.runRacing(() -> {
      switch (context.random.nextInt(4)) {
        case 0 -> {
          if (workstation.editor.canChange(path)) {
            workstation.editor.deleteEntry(path);
          }
        }
        case 1 -> saveFile(ActionKind.SAVE_SLOWLY, path);
        default -> saveFile(ActionKind.SAVE_IN_PLACE, path);
      }
    });
  }

  /** The user waits for the command, so the outcome depends only on what the disk shows. */
  private void resolveConflict() throws IOException {
    List<DeviceApi.Conflict> conflicts = workstation.device.listConflicts();
    if (conflicts.isEmpty() || !canAct() || workstation.hasRunningApplications()) {
      return;
    }
    DeviceApi.Conflict conflict = context.chooseElement(conflicts);
    List<ShownVersion> siblings = listSiblings(conflict.path());
    if (siblings.size() < 2) {
      return;
    }
    ShownVersion kept = context.chooseElement(siblings);
    context.world.traceMessage(
        workstation.name + " resolves " + conflict.path() + " with " + kept.diskPath());
    workstation.lastActionSequence = context.history.advanceSequence();
    Write write =
        workstation.editor.recordWrite(
            kept.key(), siblings.stream().map(ShownVersion::key).toList());
    write.isOptional = true;
    workstation.isResolving = true;
    write.isResolution = true;

    if (context.ignoreActions.mayBeIgnored(conflict.path())) {
      addListedVersions(write, conflict);
    }
    Scheduler scheduler = workstation.device.getEnvironment().scheduler();
    scheduler.observeFuture(
        workstation
            .device
            .getProgram()
            .resolveConflict(SimulatedCluster.FOLDER, conflict.path(), kept.diskPath()),
        _ -> {
          context.world.traceMessage(workstation.name + " queued " + write);
          workstation.isResolving = false;
          write.isOptional = workstation.isIndexLost;
          write.completedSequence = context.history.advanceSequence();
          workstation.lastActionSequence = write.completedSequence;
        },
        error -> {
          context.world.traceMessage(
              workstation.name + " refused " + write + ": " + error.getMessage());
          workstation.isResolving = false;
        });
  }

  /** At a path that is not synced, a resolution replaces the listed versions. */
  private void addListedVersions(Write resolution, DeviceApi.Conflict conflict) {
    for (Write write : context.history.getWrites()) {
      int size = context.contents.getBytes(write.contentId).length;
      if (conflict.versions().stream().anyMatch(version -> version.size() == size)) {
        context.history.addPossibleParents(
            resolution, new VersionKey(conflict.path(), write.contentId));
      }
    }
  }

  private List<ShownVersion> listSiblings(String path) throws IOException {
    return workstation.reader.listVersions(_ -> true).stream()
        .filter(version -> version.key().path().equals(path))
        .filter(version -> !workstation.checks.isRepublishedCopy(version))
        .toList();
  }

  private void applyToFile(Role role, VersionAction action) throws IOException {
    List<ShownVersion> files =
        workstation.reader.listVersions(path -> !workstation.isBusy(path)).stream()
            .filter(version -> version.role() == role)
            .toList();
    if (!files.isEmpty()) {
      action.run(context.chooseElement(files));
    }
  }

  private @Nullable String chooseDirectory(Predicate<String> isEligible) {
    List<String> directories =
        workstation.device.listEntries().entrySet().stream()
            .filter(entry -> entry.getValue().type() == FileStat.Type.DIRECTORY)
            .map(Map.Entry::getKey)
            .filter(isEligible)
            .toList();
    return directories.isEmpty() ? null : context.chooseElement(directories);
  }
}
