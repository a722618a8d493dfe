package no.flette.device.history;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Version;
import no.flette.device.index.rows.Entry;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/** Where a restore writes. Each write tells whether it changed anything, or fails with a reason. */
interface Destination {
  /** Returns the state at the destination of {@code folderPath}, under its destination path. */
  Entry getEntry(String folderPath);

  /** Returns the number of paths that may be in progress. */
  int getWindowSize();

  /** Creates a directory whose parent exists, with the permissions of {@code version}, if any. */
  CompletableFuture<Boolean> createDirectory(String path, @Nullable Version version, Lane lane);

  /** Writes a file whose parent exists. */
  CompletableFuture<Boolean> writeFile(RestorePlanner.Step step, Lane lane);

  /** Fails if another file has the name of the former {@code versions} of {@code current}. */
  default void checkIdentity(Entry current, List<Version> versions) throws IOException {}

  /**
   * Fails if {@code versions} cannot return to {@code path}, as after a change since the request.
   */
  default void checkPath(String path, List<Version> versions) throws IOException {}

  /** Returns null unless the paths that did not exist at the restored time are deleted. */
  default @Nullable MovedFileGuard findMovedFileGuard() {
    return null;
  }

  /** Returns {@code version} of {@code path} with the restriction that its entry has got since. */
  default Version applyRestriction(String path, Version version) {
    return version;
  }

  /** Returns the last version of the deleted directory at {@code path}, if that was owner-only. */
  default @Nullable Version findRestrictedDirectory(String path) {
    return null;
  }

  /** Makes the completed writes durable. */
  CompletableFuture<Void> syncWrites();
}
