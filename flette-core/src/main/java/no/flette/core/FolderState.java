package no.flette.core;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Read access to one device's merged state of a folder. */
public interface FolderState {
  DotSet getKnowledge();

  /** Returns the state of the files with {@code homePath}, wherever they are shown. */
  PathState getHomeState(String homePath);

  /** Returns the files at {@code path}, with orphans and without departed files. */
  List<FileState> listFiles(String path);

  /** Returns the state of {@code id}, or null if none of its versions is live. */
  default @Nullable FileState findFile(FileId id) {
    for (FileState file : FileState.listFiles(id.homePath(), getHomeState(id.homePath()).live())) {
      if (file.id().equals(id)) {
        return file;
      }
    }
    return null;
  }
}
