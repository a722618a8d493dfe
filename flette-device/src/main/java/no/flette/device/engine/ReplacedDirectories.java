package no.flette.device.engine;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import no.flette.core.FileId;
import no.flette.core.FileState;
import no.flette.core.PathKeys;
import no.flette.device.disk.InstallAccess;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.Intent;
import no.flette.device.index.LocalFile;
import no.flette.device.index.MergedMoves;
import no.flette.device.work.FolderContext;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the local access rights of a renamed directory whose old path is removed, or taken by
 * another directory, before its new path shows it. An empty private directory has them meanwhile.
 */
final class ReplacedDirectories {
  private static final int MAX_DIRECTORY_COUNT = 4096;

  private final FolderContext context;
  private final FolderIndex index;
  private final SequencedMap<FileId, InstallAccess.Predecessor> modelsById = new LinkedHashMap<>();

  ReplacedDirectories(FolderContext context) {
    this.context = context;
    this.index = context.index();
  }

  /** Returns whether {@code intent} makes an existing directory show an unrelated one. */
  static boolean replacesDirectory(Intent intent) {
    LocalFile previous = intent.previous();
    LocalFile next = intent.next();
    return previous != null
        && previous.isDirectory()
        && next != null
        && next.version() != null
        && next.base().intersect(previous.base()).isEmpty()
        && !next.version().getFileId(intent.path()).equals(findDirectoryId(intent, previous));
  }

  /** Returns the private path that must get the rights of the intent's directory first, if any. */
  @Nullable String reserveModel(Intent intent) {
    LocalFile previous = intent.previous();
    FileId id = findDirectoryId(intent, previous);
    FileState file = id == null ? null : index.findFile(id);
    if (previous == null || file == null || !awaitsInstall(intent, previous, file)) {
      return null;
    }
    InstallAccess.Predecessor earlier = modelsById.get(file.id());
    String modelPath =
        earlier != null
            ? earlier.diskPath()
            : context.privateArea().allocatePath(PathKeys.getParent(intent.stagedPath()));
    modelsById.put(file.id(), new InstallAccess.Predecessor(modelPath, previous));
    if (modelsById.size() > MAX_DIRECTORY_COUNT) {
      context.discardFiles(List.of(modelsById.pollFirstEntry().getValue().diskPath()));
    }
    return modelPath;
  }

  InstallAccess.@Nullable Predecessor findModel(Intent intent) {
    return modelsById.get(findDirectoryId(intent, intent.next()));
  }

  /** Adds the model of the directory that {@code applied} has installed to {@code garbage}. */
  void releaseModel(Intent applied, List<String> garbage) {
    InstallAccess.Predecessor model = modelsById.remove(findDirectoryId(applied, applied.next()));
    if (model != null) {
      garbage.add(model.diskPath());
    }
  }

  /** While its move has yet to arrive, {@code file} is hidden at the path of {@code intent}. */
  private boolean awaitsInstall(Intent intent, LocalFile previous, FileState file) {
    String targetPath = file.getPath();
    boolean isLeaving =
        intent.next() == null || intent.next().version() == null || replacesDirectory(intent);
    return isLeaving
        && file.isDirectory()
        && context.filter().classifyEntry(index.getEntry(targetPath)) == PathFilter.Verdict.SYNCED
        && (targetPath.equals(intent.path())
            || !new MergedMoves(index).getShownDots(targetPath).containsAll(previous.base()));
  }

  private static @Nullable FileId findDirectoryId(Intent intent, @Nullable LocalFile file) {
    return file == null || !file.isDirectory() || file.version() == null
        ? null
        : file.version().getFileId(intent.path());
  }
}
