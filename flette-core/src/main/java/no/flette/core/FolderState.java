package no.flette.core;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Read access to one device's merged state of a folder. */
public interface FolderState {
  DotSet getKnowledge();

  /** Returns the published state of the files with {@code homePath}, wherever they are shown. */
  PathState getHomeState(String homePath);

  /** Returns the files at {@code path}, with orphans and without departed files. */
  List<FileState> listFiles(String path);

  /** Returns the files with {@code homePath}, including any unpublished locations. */
  default List<FileState> listHomeFiles(String homePath) {
    return FileState.listFiles(homePath, getHomeState(homePath).live());
  }

  /** Returns the state of {@code id}, or null if none of its versions is live. */
  default @Nullable FileState findFile(FileId id) {
    for (FileState file : listHomeFiles(id.homePath())) {
      if (file.id().equals(id)) {
        return file;
      }
    }
    return null;
  }

  /** Returns whether a record that precedes the state of {@code file} has not arrived. */
  default boolean hasPendingDots(FileState file) {
    return !getKnowledge().containsAll(getHomeState(file.id().homePath()).pending());
  }
}
