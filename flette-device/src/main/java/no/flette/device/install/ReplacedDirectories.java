package no.flette.device.install;

import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import no.flette.core.FileId;
import no.flette.device.disk.FormerAccess;
import no.flette.device.disk.InstallAccess;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.Intent;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.StoredNode;
import no.flette.device.work.FolderContext;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the local access rights of a renamed directory whose old path is removed, or taken by
 * another directory, before its new path shows it. An empty private directory has them meanwhile,
 * also across a restart.
 */
final class ReplacedDirectories {

  private final FolderContext context;
  private final FolderIndex index;
  private final Map<FileId, InstallAccess.Predecessor> modelsById = new HashMap<>();

  /** The models of earlier runs; null if they could not be listed. */
  private @Nullable Set<String> storedModelPaths;

  /** Blocking. */
  ReplacedDirectories(FolderContext context) {
    this.context = context;
    this.index = context.index();
    try {
      storedModelPaths = new HashSet<>(new FormerAccess(context.getFileSystem()).listModelPaths());
    } catch (IOException _) {
      // Each install then looks for its model.
    }
  }

  /** Returns whether {@code intent} makes an existing directory show an unrelated one. */
  static boolean replacesDirectory(Intent intent) {
    LocalFile previous = intent.previous();
    LocalFile next = intent.next();
    return previous != null
        && previous.isDirectory()
        && next != null
        && next.version() != null
        && Collections.disjoint(previous.listNodes(), next.listNodes());
  }

  /** Returns the private path that must get the rights of the intent's directory first, if any. */
  @Nullable String reserveModel(Intent intent) {
    LocalFile previous = intent.previous();
    StoredNode node =
        listDirectoryNodes(previous).stream()
            .map(index::findNode)
            .filter(candidate -> candidate != null && awaitsInstall(intent, candidate))
            .findFirst()
            .orElse(null);
    if (previous == null || node == null) {
      return null;
    }
    String modelPath = FormerAccess.getModelPath(node.id());
    modelsById.put(node.id(), new InstallAccess.Predecessor(modelPath, previous));

    return modelPath;
  }

  InstallAccess.@Nullable Predecessor findModel(Intent intent) {
    return listDirectoryNodes(intent.next()).stream()
        .map(id -> findModel(id, intent))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private InstallAccess.@Nullable Predecessor findModel(FileId id, Intent intent) {
    InstallAccess.Predecessor model = modelsById.get(id);
    if (model != null || (storedModelPaths != null && storedModelPaths.isEmpty())) {
      return model;
    }
    String modelPath = FormerAccess.getModelPath(id);
    return storedModelPaths == null || storedModelPaths.contains(modelPath)
        ? new InstallAccess.Predecessor(modelPath, Objects.requireNonNull(intent.next()))
        : null;
  }

  /** Adds the model of the directory that {@code applied} has installed to {@code garbage}. */
  void releaseModel(Intent applied, List<String> garbage) {
    for (FileId id : listDirectoryNodes(applied.next())) {
      InstallAccess.Predecessor model = findModel(id, applied);
      if (model != null) {
        modelsById.remove(id);
        if (storedModelPaths != null) {
          storedModelPaths.remove(model.diskPath());
        }
        garbage.add(model.diskPath());
      }
    }
  }

  private boolean awaitsInstall(Intent intent, StoredNode node) {
    Entry target = index.getEntry(node.path());
    return !node.isHidden()
        && !hasNode(intent.next(), node)
        && !hasNode(target.local(), node)
        && context.filter().classifyEntry(target) == PathFilter.Verdict.SYNCED;
  }

  private static boolean hasNode(@Nullable LocalFile row, StoredNode node) {
    return row != null && row.view().findNode(node.id()) != null;
  }

  private static List<FileId> listDirectoryNodes(@Nullable LocalFile row) {
    return row == null || !row.isDirectory() ? List.of() : row.listNodes();
  }
}
