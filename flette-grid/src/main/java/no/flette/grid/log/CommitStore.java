package no.flette.grid.log;

import com.google.protobuf.ByteString;
import java.util.List;
import no.flette.core.Dot;
import no.flette.core.DotSet;

/**
 * The commits that no checkpoint covers yet, by first dot. Each proves that its dots were assigned.
 * It is stored whole if this device may have to send it again, and otherwise as a summary. A commit
 * is durable no later than a merge that follows its {@link #saveCommit}.
 */
public interface CommitStore {
  void saveCommit(Dot firstDot, ByteString signedCommit);

  /** Returns the commits whose first dot is in {@code dots}. */
  List<ByteString> listCommits(DotSet dots);

  /** Records that checkpoints cover {@code dots}, and deletes the commits that start there. */
  void deleteCommits(DotSet dots);

  /** Returns the union of the arguments of {@link #deleteCommits}. */
  DotSet getCheckpointDots();

  /** Returns the dots of this device's lost segments that still need a checkpoint. */
  DotSet getLostSegmentDots();

  void setLostSegmentDots(DotSet dots);

  /** Returns whether {@link #markIndexChecked} was called since the index was created. */
  boolean isIndexChecked();

  /** Records that no unverified checkpoint has made the index wrong. */
  void markIndexChecked();
}
