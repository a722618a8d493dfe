package no.flette.testkit.simulator;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import no.flette.core.PathKeys;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.SimulatedDisk;
import no.flette.testkit.simulator.WorkingCopyReader.Role;
import no.flette.testkit.simulator.WorkingCopyReader.ShownVersion;
import org.jspecify.annotations.Nullable;

/** Instantaneous changes to a working copy, each recorded with the version that it replaced. */
final class RecordedEditor {
  private final RunContext context;
  private final Workstation workstation;

  /** When this user last saved or touched each file. */
  private final Map<String, Long> changeNanosByPath = new HashMap<>();

  private final Map<String, String> sourcesByRenamedDirectory = new LinkedHashMap<>();
  private boolean isRacing;

  RecordedEditor(RunContext context, Workstation workstation) {
    this.context = context;
    this.workstation = workstation;
  }

  /**
   * Makes {@code path} usable as a file: deletes a directory at the path and files at its
   * ancestors, and creates the parents. Returns false and changes nothing if it is in use.
   */
  boolean prepareFilePath(String path) throws IOException {
    if (!canChange(path)) {
      return false;
    }
    if (isDirectory(path)) {
      deleteEntry(path);
    }
    for (int slash = path.indexOf('/'); slash >= 0; slash = path.indexOf('/', slash + 1)) {
      String ancestor = path.substring(0, slash);
      if (!isDirectory(ancestor)) {
        deleteEntry(ancestor);
        workstation.disk.createDirectory(ancestor);
        recordAction(EntryActions.Kind.USE_DIRECTORY, ancestor);
      }
    }
    return true;
  }

  /** Users leave alone what their applications hold, and the incoming copies beside it. */
  boolean canChange(String path) throws IOException {
    return !workstation.isBusy(path)
        && listTree(path).stream().noneMatch(version -> version.role() == Role.INCOMING_COPY);
  }

  boolean isDirectory(String path) throws IOException {
    FileStat stat = workstation.disk.statPath(path);
    return stat != null && stat.type() == FileStat.Type.DIRECTORY;
  }

  void writeInPlace(String path, int contentId) throws IOException {
    ShownVersion seen = workstation.reader.findVersion(path);
    if (seen != null && seen.type() == FileStat.Type.SYMLINK) {
      workstation.disk.deleteFile(path);
    }
    workstation.disk.writeFile(path, context.contents.getBytes(contentId));
    recordSave(path, contentId, seen);
  }

  void appendToFile(ShownVersion file) throws IOException {
    int size = context.contents.getBytes(file.key().contentId()).length;
    int contentId = context.contents.extendContent(file.key().contentId());
    try (FileHandle handle = workstation.disk.openFile(file.diskPath(), OpenMode.READ_WRITE)) {
      handle.writeBytes(size, ByteBuffer.wrap(context.contents.getBytes(contentId)).position(size));
    }
    recordSave(file.diskPath(), contentId, file);
  }

  /** Changes only the modification time, which is no write. */
  void touchFile(String path) throws IOException {
    context.world.traceMessage(workstation.name + " touches " + path);
    workstation.recordLostEvents();
    recordAction(EntryActions.Kind.TOUCH_FILE, path);
    changeNanosByPath.put(path, context.world.getNanos());
    try (FileHandle handle = workstation.disk.openFile(path, OpenMode.READ_WRITE)) {
      FileStat stat = handle.getStat();
      handle.setAttributes(
          stat.modifiedNanos() + context.sampleDuration(0.01, 1e5).toNanos(), stat.permissions());
    }
  }

  void writeSymlink(String path) throws IOException {
    ShownVersion seen = workstation.reader.findVersion(path);
    if (seen != null) {
      workstation.disk.deleteFile(path);
    }
    int contentId = context.contents.allocateId();
    workstation.disk.createSymlink(path, ContentRegistry.SYMLINK_TARGET_PREFIX + contentId);
    recordSave(path, contentId, seen);
  }

  void createEmptyDirectory(String parentPrefix) throws IOException {
    int contentId = context.contents.allocateId();
    String path = parentPrefix + ContentRegistry.EMPTY_DIRECTORY_PREFIX + contentId;
    workstation.disk.createDirectory(path);
    recordSave(path, contentId, null);
  }

  /** Deletes a file or a tree, if there is one. */
  void deleteEntry(String path) throws IOException {
    if (workstation.disk.statPath(path) != null) {
      List<ShownVersion> deleted = listTree(path);
      context.world.traceMessage(workstation.name + " deletes " + path);
      workstation.removedDirectories.addAll(listDirectories(path));
      listDirectories(path).forEach(entry -> recordAction(EntryActions.Kind.USE_DIRECTORY, entry));
      for (String directory : listDirectories(path)) {
        if (workstation.disk.readBirthNanos(directory) == workstation.disk.getTimestampNanos()) {
          workstation.ambiguousDirectories.add(directory);
        }
      }
      workstation.disk.deleteRecursively(path);
      recordAction(EntryActions.Kind.USE_DIRECTORY, PathKeys.getParent(path));
      for (ShownVersion version : deleted) {
        recordDelete(version).isTreeDelete = !version.diskPath().equals(path);
      }
    }
  }

  /**
   * Returns whether moving {@code contentId} to {@code target} is a change that the device must
   * notice. It is not if it restores, before a scan, the content that the path had at the last one.
   */
  boolean isObservableMove(int contentId, String target) throws IOException {
    ShownVersion current = workstation.reader.findVersion(target);
    return (current == null || current.key().contentId() != contentId)
        && context.history.findVersions(new VersionKey(target, contentId)).stream()
            .flatMap(version -> version.possibleChildren.stream())
            .noneMatch(child -> child.machine.equals(workstation.name));
  }

  void renameFile(ShownVersion source, String target) throws IOException {
    List<ShownVersion> copies =
        workstation.reader.listVersions(path ->
            WorkingCopyReader.removeCopyMarkers(path).equals(source.diskPath())
                && !workstation.wasOpenSince(path, Long.MAX_VALUE - 1));
    Write delete = recordDelete(source);
    Write save = moveOver(source.diskPath(), target, source.key().contentId());
    context.history.pairWrites(addRename(source.diskPath(), target, false), delete, save);
    if (save.isOverwritingRename()) {
      save.sparedVersions.forEach(version -> version.choices.add(save));
    }
    copies.stream()
        .filter(copy -> copy.role() == Role.CONFLICT_COPY)
        .flatMap(copy -> context.history.findVersions(copy.key()).stream())
        .forEach(version -> version.ownerTargets.add(save));
  }

  /** Renames {@code source}, which holds {@code contentId}, over {@code target}. */
  Write moveOver(String source, String target, int contentId) throws IOException {
    ShownVersion seen = workstation.reader.findVersion(target);
    context.world.traceMessage(workstation.name + " renames " + source + " to " + target);
    workstation.disk.renameReplacing(source, target);
    boolean mayBeUnobservable = undoesInheritedWrite(new VersionKey(target, contentId));
    Write save = recordSave(target, contentId, seen);
    save.isOptional |= mayBeUnobservable;
    return save;
  }

  /**
   * Until its first acknowledgement, a clone's index can still have the version that an inherited
   * write replaced. Moving the same bytes back to that path is then no change to the clone.
   */
  private boolean undoesInheritedWrite(VersionKey key) {
    return context.history.findVersions(key).stream()
        .flatMap(version -> version.possibleChildren.stream())
        .anyMatch(listQueuedInheritedWrites()::contains);
  }

  /** An inherited write at either path is an unpublished change, like one of the user's own. */
  private RenameGraph.Rename addRename(String source, String target, boolean isDirectory) {
    RenameGraph.Rename rename = context.history.renames.addRename(source, target, isDirectory);
    rename.machine = workstation.name;
    Long changeNanos = changeNanosByPath.get(source);
    rename.isUntraceable =
        !isDirectory
            && changeNanos != null
            && RenameRules.isUntraceable(
                workstation.hasInodeNumbers(), context.world.getNanos() - changeNanos);
    rename.isAmbiguous =
        listQueuedInheritedWrites().stream()
            .anyMatch(write ->
                Oracle.areRelated(write.path, source) || Oracle.areRelated(write.path, target));
    return rename;
  }

  private List<Write> listQueuedInheritedWrites() {
    return workstation.acknowledgedSequence <= workstation.indexResetSequence
        ? workstation.inheritedWrites
        : List.of();
  }

  void renameDirectory(String source, String target) throws IOException {
    List<ShownVersion> moved = listTree(source);
    context.world.traceMessage(workstation.name + " renames " + source + " to " + target);
    workstation.removedDirectories.addAll(listDirectories(source));
    workstation.disk.createDirectories(PathKeys.getParent(target));
    workstation.disk.renamePath(source, target);
    recordAction(EntryActions.Kind.RENAME_DIRECTORY, target);
    recordAction(EntryActions.Kind.USE_DIRECTORY, PathKeys.getParent(source));
    recordAction(EntryActions.Kind.USE_DIRECTORY, PathKeys.getParent(target));
    // A device that crashed inside an install leaves a visible but volatile entry. The move of that
    // entry is recorded as durable, so the user must make it so.
    workstation.disk.syncPaths(listDirectories(target));
    context.history.moveQueuedWrites(workstation.name, source, target);
    sourcesByRenamedDirectory.put(target, source);
    recordUnselectedMoves();
    Map<Write, Write> savesByDelete = new LinkedHashMap<>();
    for (ShownVersion version : moved) {
      if (version.role() == Role.CONFLICT_COPY) {
        context.republishableCopyNames.add(PathKeys.getName(version.diskPath()));
      }
      String path = target + version.key().path().substring(source.length());
      Write delete = recordDelete(version);
      Write save = recordSave(path, version.key().contentId(), null);
      save.queuedPaths.add(target + version.diskPath().substring(source.length()));
      savesByDelete.put(delete, save);
    }
    RenameGraph.Rename rename = addRename(source, target, true);
    savesByDelete.forEach((delete, save) -> context.history.pairWrites(rename, delete, save));
  }

  /** A directory's rename moves the files that the device excludes when it captures the rename. */
  void recordUnselectedMoves() {
    for (String target : workstation.entryActions.listUnacknowledgedRenames()) {
      String source = sourcesByRenamedDirectory.get(target);
      for (Write write : context.history.getWrites()) {
        if (source != null
            && PathKeys.isWithin(write.path, source)
            && !workstation.isSelected(write.path)) {
          write.unselectedTargets.add(PathKeys.replacePrefix(write.path, source, target));
        }
      }
    }
  }

  /** Saving over a conflict copy deletes that sibling and creates an ordinary file. */
  Write recordSave(String diskPath, int contentId, @Nullable ShownVersion seen) throws IOException {
    changeNanosByPath.put(diskPath, context.world.getNanos());
    boolean replacesSeen = seen != null && seen.key().path().equals(diskPath);
    if (seen != null && !replacesSeen) {
      recordDelete(seen);
    }
    Write save =
        recordWrite(
            new VersionKey(diskPath, contentId),
            seen != null && replacesSeen ? List.of(seen.key()) : List.of());
    if (seen != null && replacesSeen) {
      save.sparedVersions.addAll(listSiblings(seen));
      save.inheritQueuedChoices();
    }
    return save;
  }

  /**
   * While a version moves from a conflict copy to the main name both show it, and removing the copy
   * may then mean no more than removing a duplicate. The removal of one version of a conflict is a
   * choice of the others.
   */
  Write recordDelete(ShownVersion seen) throws IOException {
    Write write =
        recordWrite(new VersionKey(seen.key().path(), Write.NO_CONTENT), List.of(seen.key()));
    write.queuedPaths.add(seen.diskPath());
    write.isOptional |= isShownAtNewPath(seen.key());
    if (seen.role() == Role.CONFLICT_COPY) {
      write.isCopyDelete = true;
      if (isRacing) {
        write.chooseSuccessors();
      }
      ShownVersion main = findMainFile(seen.key().path());
      write.isOptional |= isRacing || (main != null && main.key().equals(seen.key()));
    }
    listSiblings(seen).forEach(version -> version.choices.add(write));
    return write;
  }

  /**
   * Returns the other versions of a conflict, also at the paths to which its main file has moved.
   */
  private List<Write> listSiblings(ShownVersion file) throws IOException {
    Set<String> paths = context.history.renames.listNewPaths(file.key().path(), workstation.name);
    if (file.role() == Role.CONFLICT_COPY) {
      context.history.findVersions(file.key()).stream()
          .flatMap(version -> RenameGraph.listAliases(version).stream())
          .flatMap(alias -> alias.ownerTargets.stream())
          .forEach(target -> paths.add(target.path));
    }
    return workstation
        .reader
        .listVersions(path ->
            (paths.contains(path) || paths.contains(WorkingCopyReader.removeCopyMarkers(path)))
                && !path.equals(file.diskPath())
                && !workstation.wasOpenSince(path, Long.MAX_VALUE - 1))
        .stream()
        .flatMap(sibling -> context.history.findVersions(sibling.key()).stream())
        .toList();
  }

  /** The device may have applied a colleague's rename to the main file, but not yet to its copy. */
  private @Nullable ShownVersion findMainFile(String ownerPath) throws IOException {
    for (String path : context.history.renames.listNewPaths(ownerPath, workstation.name)) {
      if (RenameGraph.hasSameExtension(path, ownerPath)
          && workstation.disk.statPath(path) != null) {
        return workstation.wasOpenSince(path, Long.MAX_VALUE - 1)
            ? null
            : workstation.reader.findVersion(path);
      }
    }
    return null;
  }

  /**
   * A device copies a renamed file whose old path is in use, and removes that one later. Until
   * then, removing it is the removal of a duplicate.
   */
  private boolean isShownAtNewPath(VersionKey key) throws IOException {
    Set<String> newPaths = context.history.renames.listNewPaths(key.path(), workstation.name);
    for (String diskPath : workstation.device.listEntries().keySet()) {
      String path = WorkingCopyReader.removeCopyMarkers(diskPath);
      if (newPaths.contains(path)
          && !path.equals(key.path())
          && RenameGraph.hasSameExtension(path, key.path())
          && workstation.reader.identifyContent(diskPath) == key.contentId()) {
        return true;
      }
    }
    return false;
  }

  boolean isRacing() {
    return isRacing;
  }

  /** Runs {@code action} between two system calls of the device, which may be inside that move. */
  void runRacing(SimulatedDisk.Action action) throws IOException {
    isRacing = true;
    workstation.runStep(action);
    isRacing = false;
  }

  Write recordWrite(VersionKey key, List<VersionKey> seen) {
    Write write = context.history.addWrite(workstation.name, key, seen);
    write.precedesIndex = !workstation.hasEstablishedIndex && !workstation.device.isRunning();
    workstation.unobservedSaves.recordWrite(write, workstation.isObserving());
    if (workstation.isIndexLost) {
      context.history.forgetBase(write);
    }
    if (write.isDelete()) {
      workstation.excuseHiddenDeletes();
    }
    context.world.traceMessage(write + " replaces " + seen);
    return write;
  }

  void recordAction(EntryActions.Kind kind, String path) {
    workstation.entryActions.addAction(kind, path, context.history.advanceSequence());
  }

  private List<String> listDirectories(String root) {
    List<String> directories = new ArrayList<>();
    workstation
        .device
        .listEntries()
        .forEach((path, stat) -> {
          if (stat.type() == FileStat.Type.DIRECTORY && (path + "/").startsWith(root + "/")) {
            directories.add(path);
          }
        });
    return directories;
  }

  private List<ShownVersion> listTree(String path) throws IOException {
    return workstation.reader.listVersions(entry -> (entry + "/").startsWith(path + "/"));
  }
}
