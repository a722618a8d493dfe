package no.flette.core;

import java.util.List;

/** Read access to one device's merged state of a folder. */
public interface FolderState {
  DotSet getKnowledge();

  /** Returns the merged state of the nodes with {@code homePath}, without queued operations. */
  PathState getHomeState(String homePath);

  /** Returns the nodes that the projection puts at {@code path}, including departed ones. */
  List<NodeState> listNodes(String path);
}
