package no.flette.device.capture;

import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Change;
import no.flette.core.FileId;
import no.flette.core.NodeOperation;

/**
 * The files that a restore has removed, until their deletes are captured. After a restart those are
 * ordinary deletes, which differ only in their notice.
 */
public final class RestoreRemovals {
  private final Set<FileId> nodes = new HashSet<>();

  /** Returns {@code removal}, which removes the file that has {@code fileNodes}. */
  public <T> CompletableFuture<T> trackRemoval(
      Collection<FileId> fileNodes, CompletableFuture<T> removal) {
    nodes.addAll(fileNodes);
    return removal.whenComplete((_, error) -> {
      if (error != null) {
        fileNodes.forEach(nodes::remove);
      }
    });
  }

  NodeOperation markOperation(NodeOperation operation) {
    return operation.change() instanceof Change.Remove remove
            && nodes.remove(operation.chain().getNode())
        ? operation.withChange(
            new Change.Remove(remove.isResolution(), remove.rank(), /* isRestore= */ true))
        : operation;
  }
}
