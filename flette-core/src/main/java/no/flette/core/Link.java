package no.flette.core;

import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The name and permissions of a node. Its parent is the preceding link of a {@link Chain}.
 *
 * @param moveCount 0 for a new node. A rename adds 2 and {@link #PEER_WEIGHT} per other file at its
 *     path, and a move that no user made adds 1.
 * @param moveId orders concurrent renames with equal {@code moveCount}; 0 for a new node
 * @param sources the files that this one was made from, newest first. Until its own owner-only flag
 *     changes, it inherits a concurrent restriction of theirs.
 */
public record Link(
    FileId node, String name, long moveCount, long moveId, ModeCounts modes, List<FileId> sources) {
  public static final int MAX_SOURCE_COUNT = 4;

  /**
   * Lets the rename of several files at one path win against renames of only some of them. They
   * would otherwise part, and a kept version would lose the peer whose SAVE supersedes it.
   */
  private static final long PEER_WEIGHT = 1L << 20;

  /** The highest link of a node decides its name and its parent. */
  public static final Comparator<Link> MOVE_ORDER =
      Comparator.comparingLong(Link::moveCount).thenComparingLong(Link::moveId);

  /** Extends {@link #MOVE_ORDER} to a total order. */
  static final Comparator<Link> ORDER =
      MOVE_ORDER
          .thenComparing(Link::name)
          .thenComparing(Link::node)
          .thenComparing(Link::modes, ModeCounts.ORDER);

  public Link(FileId node, String name, long moveCount, long moveId, ModeCounts modes) {
    this(node, name, moveCount, moveId, modes, List.of());
  }

  /** Returns the link of a node that was never renamed and has the default permissions. */
  public static Link ofNewNode(FileId node, String name) {
    return new Link(node, name, 0, 0, ModeCounts.ZERO);
  }

  /** Returns the permissions of a path whose nodes have {@code links}: each flag that any has. */
  public static Permissions combinePermissions(List<Link> links) {
    int bits = 0;
    for (Link link : links) {
      bits |= link.modes.getPermissions().bits();
    }
    return Permissions.of(bits);
  }

  public Link withModes(ModeCounts newModes) {
    return newModes.equals(modes)
        ? this
        : new Link(node, name, moveCount, moveId, newModes, sources);
  }

  public Link withSources(List<FileId> newSources) {
    return newSources.equals(sources)
        ? this
        : new Link(node, name, moveCount, moveId, modes, newSources);
  }

  public Link applyPermissions(Permissions permissions) {
    Link link = withModes(modes.applyPermissions(permissions));
    return link.modes.ownerOnlyCount() == 0 ? link : link.withSources(List.of());
  }

  /**
   * Returns how far {@code moveCount} is ahead of {@code otherCount} without the peers' weights.
   */
  public static long subtractMoveCounts(long moveCount, long otherCount) {
    return Math.floorMod(moveCount - otherCount + PEER_WEIGHT / 2, PEER_WEIGHT) - PEER_WEIGHT / 2;
  }

  Link applyRename(String newName, long newMoveId, int peerCount) {
    return new Link(
        node, newName, moveCount + 2 + peerCount * PEER_WEIGHT, newMoveId, modes, sources);
  }

  /** Returns the link below another parent. It loses to any concurrent rename. */
  Link applyDisplacement() {
    return new Link(node, name, moveCount + 1, moveId, modes, sources);
  }

  /**
   * Returns the link of another node with this name and these permissions. All operations of one
   * rename derive the same node.
   *
   * @param inner the link of the same node further down the chain
   */
  Link deriveSubstitute(Link inner) {
    String seed = node.nonce().replicaId() + "/" + moveId + "/" + inner.moveId;
    long nonce = Hash.computeHash(seed.getBytes(StandardCharsets.UTF_8)).word0();
    return new Link(FileId.ofGeneratedHome(node.homePath(), nonce), name, 0, 0, modes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof Link link
            && moveCount == link.moveCount
            && moveId == link.moveId
            && node.equals(link.node)
            && name.equals(link.name)
            && modes.equals(link.modes)
            && sources.equals(link.sources));
  }

  @Override
  public int hashCode() {
    return 31 * node.hashCode() + Long.hashCode(moveId);
  }
}
