package no.flette.grid.log;

import com.google.protobuf.ByteString;
import java.util.List;
import no.flette.core.Dot;
import no.flette.core.DotSet;

/**
 * The signed commits of other devices that this device may have to send to the servers again, by
 * first dot. A commit is durable no later than a merge that follows its {@link #saveCommit}.
 */
public interface CommitStore {
  void saveCommit(Dot firstDot, ByteString signedCommit);

  /** Returns the commits whose first dot is in {@code dots}. */
  List<ByteString> listCommits(DotSet dots);

  /** Deletes the commits whose first dot is in {@code dots}. */
  void deleteCommits(DotSet dots);
}
