package no.flette.grid.history;

import java.util.List;
import no.flette.core.FileId;
import no.flette.core.Version;
import org.jspecify.annotations.Nullable;

/** The projection of a device's merged state, to which a query relates the history. */
public interface CurrentTree {
  /** Returns the path that shows {@code node}, if any. */
  @Nullable String findPath(FileId node);

  /** Returns the versions that {@code path} shows. */
  List<Version> listVersions(String path);

  /** Returns the regular files with {@code homePath} that some path shows. */
  List<FileId> listHomeFiles(String homePath);
}
