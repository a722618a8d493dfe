package no.flette.device.install;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import no.flette.core.FileId;
import no.flette.core.PathKeys;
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
 * another directory, before its new path shows it. An empty private directory has them meanwhile.
 */
final class ReplacedDirectories {

  private final FolderContext context;
  private final FolderIndex index;
  private final Map<FileId, InstallAccess.Predecessor> modelsById = new HashMap<>();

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
    InstallAccess.Predecessor earlier = modelsById.get(node.id());
    String modelPath =
        earlier != null
            ? earlier.diskPath()
            : context.privateArea().allocatePath(PathKeys.getParent(intent.stagedPath()));
    modelsById.put(node.id(), new InstallAccess.Predecessor(modelPath, previous));

    return modelPath;
  }

  InstallAccess.@Nullable Predecessor findModel(Intent intent) {
    return listDirectoryNodes(intent.next()).stream()
        .map(modelsById::get)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Adds the model of the directory that {@code applied} has installed to {@code garbage}. */
  void releaseModel(Intent applied, List<String> garbage) {
    for (FileId id : listDirectoryNodes(applied.next())) {
      InstallAccess.Predecessor model = modelsById.remove(id);
      if (model != null) {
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
