package no.flette.core;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What {@link Capture} reads: the local rows, and lookups in the merged state and queue. */
public interface WorkingTree {
  /** Returns the merged views of the main row of {@code path} and of its conflict copies. */
  PathView getView(String path);

  /** Returns the permissions of the local directory {@code path}, which has no node yet. */
  Permissions getDirectoryPermissions(String path);

  /** Returns whether the directory {@code path} has left the disk, so that its delete follows. */
  default boolean hasVanished(String path) {
    return false;
  }

  /** Returns whether {@code path} is the home of a node that has live records and is not there. */
  boolean isHomeOfAbsentNode(String path);

  /**
   * Returns the projected chain of {@code directory}, or null if it has no path. It is needed only
   * for an entry that the installer has yet to move after its directory.
   */
  @Nullable Chain findChain(FileId directory);

  /** Returns the live, disabled KEEPs whose guard has {@code guard}. */
  List<LiveRecord> listDisabledKeeps(RecordId guard);

  /** Returns the state of {@code node}, which is empty if it has no live record. */
  NodeState getState(FileId node);

  /** Returns the paths whose {@linkplain #getView views} have {@code node}. */
  List<String> listPaths(FileId node);

  /** Returns the nodes whose {@linkplain NodeState#listSources sources} include {@code source}. */
  List<FileId> listDependents(FileId source);
}
