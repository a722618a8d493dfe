package no.flette.core;

import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What a record states about its node, apart from the node's {@link Chain}. */
public sealed interface Change {
  /**
   * New content, or a new directory. The chain's mode counts override the item's permissions.
   *
   * @param rank as in {@link Version}
   * @param editCount as in {@link Version}
   * @param spared the versions that its author left beside it, and that only a KEEP showed
   * @param absorbed as in {@link Version}
   * @param origin set if it resolves a conflict with the unchanged content of one version
   * @param lineage set only in a record of log format 1 or 2
   */
  record Save(
      Item item,
      long rank,
      long editCount,
      DotSet spared,
      List<FileId> absorbed,
      @Nullable Origin origin,
      @Nullable Lineage lineage)
      implements Change {
    /** The device and the time of an earlier SAVE, which the new version keeps. */
    public record Origin(String author, long timeMillis) {}

    public Save(
        Item item,
        long rank,
        long editCount,
        DotSet spared,
        List<FileId> absorbed,
        @Nullable Lineage lineage) {
      this(item, rank, editCount, spared, absorbed, null, lineage);
    }

    /** Creates the first version of a node. */
    public Save(Item item, long rank) {
      this(item, rank, 0, DotSet.EMPTY, List.of(), null);
    }

    public Save withItem(Item newItem) {
      return new Save(newItem, rank, editCount, spared, absorbed, origin, lineage);
    }

    public Save withRank(long newRank) {
      return new Save(item, newRank, editCount, spared, absorbed, origin, lineage);
    }

    public Save withSpared(DotSet newSpared) {
      return new Save(item, rank, editCount, newSpared, absorbed, origin, lineage);
    }

    @Override
    public Save mapDots(UnaryOperator<Dot> mapping) {
      return withSpared(spared.mapProvisionalDots(mapping));
    }
  }

  /**
   * An existing version that a user renamed or chose. The version's SAVE stays live.
   *
   * @param version its node is that of the record, and the record's holders override its holders
   * @param peers the other nodes at its path
   * @param guard if not empty, the KEEP is disabled until one of these records is dead. A delete of
   *     the renamed ancestor replaces them.
   * @param rivals the versions that are, or were at an earlier KEEP, in conflict with {@code
   *     version}. For a renamed directory, its records in the guard, which a delete of it replaces.
   */
  record Keep(Version version, List<FileId> peers, List<RecordId> guard, DotSet rivals)
      implements Change {
    public Keep withVersion(Version newVersion) {
      return new Keep(newVersion, peers, guard, rivals);
    }

    @Override
    public Keep mapDots(UnaryOperator<Dot> mapping) {
      return new Keep(
          version.withDot(mapping.apply(version.dot())),
          peers,
          RecordId.mapDots(guard, mapping),
          rivals.mapProvisionalDots(mapping));
    }
  }

  /**
   * New mode counts, which are in the chain, and optionally a new modification time.
   *
   * @param versionDot the version that gets {@code modifiedNanos}; null for a chmod
   */
  record Attribute(@Nullable Dot versionDot, long modifiedNanos) implements Change {
    public static final Attribute CHMOD = new Attribute(null, 0);

    @Override
    public Attribute mapDots(UnaryOperator<Dot> mapping) {
      return versionDot == null ? this : new Attribute(mapping.apply(versionDot), modifiedNanos);
    }
  }

  /**
   * A delete. Never live.
   *
   * @param isResolution whether its author left a version of another node at the path
   * @param rank orders it in the history, after the versions that it follows; 0 before the seal
   * @param isRestore whether a restore to an earlier time removed the file; only for notices
   */
  record Remove(boolean isResolution, long rank, boolean isRestore) implements Change {
    public Remove(boolean isResolution, long rank) {
      this(isResolution, rank, false);
    }

    public Remove(boolean isResolution) {
      this(isResolution, 0);
    }
  }

  /** Removes records that show nothing. Never live. */
  record Collect() implements Change {}

  /**
   * The notice that its author works on a file. It is the only record of its node, which has the
   * home path {@link #HOME_PATH} and is never shown. A COLLECT releases it.
   *
   * @param file the claimed node
   * @param path the path of {@code file} on the author
   */
  record Claim(FileId file, String path, long expiryMillis, String note) implements Change {
    public static final String HOME_PATH = ".flette-claims";
    public static final int MAX_NOTE_LENGTH = 200;

    /** Returns whether {@code note} is one line of at most {@link #MAX_NOTE_LENGTH} characters. */
    public static boolean isValidNote(String note) {
      return note.codePoints().count() <= MAX_NOTE_LENGTH
          && note.codePoints().noneMatch(Character::isISOControl);
    }
  }

  /**
   * A move in log format 2. It supplies a link, and shows no version.
   *
   * @param renameCount the number of moves of this file with depth 0, including this one
   * @param depth the number of levels between the file and the directory that it moved with
   * @param shownDots the versions that a user has moved; empty if the move followed a directory
   */
  record Location(String sourcePath, int renameCount, int depth, DotSet shownDots, long rank)
      implements Change {}

  /** Returns false if the record only replaces others. */
  default boolean canBeLive() {
    return !(this instanceof Remove || this instanceof Collect);
  }

  /** Returns false for a COLLECT and a CLAIM, which describe no change of a working copy. */
  default boolean isWorkingCopyChange() {
    return !(this instanceof Collect || this instanceof Claim);
  }

  /** Replaces provisional dots. {@code mapping} must return every other dot unchanged. */
  default Change mapDots(UnaryOperator<Dot> mapping) {
    return this;
  }
}
