package no.flette.core;

import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The identity of a node: a file, directory or symbolic link. Edits and moves preserve it.
 *
 * @param homePath the key of the node's {@link PathState}; normally the path of its creation
 * @param nonce distinguishes the nodes of one {@code homePath}. It is a random replica ID with the
 *     counter 0 or, for a node that log format 1 or 2 created, the dot of that record.
 */
public record FileId(String homePath, Dot nonce) implements Comparable<FileId> {
  private static final Dot NO_NONCE = new Dot(0, 0);

  public static FileId ofRandom(String homePath, long randomValue) {
    return new FileId(homePath, new Dot(randomValue == 0 ? 1 : randomValue, 0));
  }

  /** Returns an ID whose home is a new name beside {@code path}, which no user ever sees. */
  public static FileId ofGeneratedHome(String path, long randomValue) {
    Dot nonce = ofRandom(path, randomValue).nonce;
    String name = generateName(nonce);
    String sibling = PathKeys.joinPath(PathKeys.getParent(path), name);
    return new FileId(PathKeys.findProblem(sibling).isEmpty() ? sibling : name, nonce);
  }

  /** Returns the directory that a record of log format 1 or 2 names by {@code path} alone. */
  public static FileId ofLegacyDirectory(String path) {
    return new FileId(path, NO_NONCE);
  }

  /** Returns whether a record of log format 1 or 2 created the node under this ID. */
  public boolean hasCreationDot() {
    return nonce.counter() != 0;
  }

  public boolean hasGeneratedHome() {
    return PathKeys.getName(homePath).equals(generateName(nonce));
  }

  public boolean isLegacyDirectory() {
    return nonce.equals(NO_NONCE);
  }

  /** Returns whether a record of log format 1 or 2 has created this node. */
  public boolean isLegacy() {
    return hasCreationDot() || isLegacyDirectory();
  }

  @Override
  public int compareTo(FileId other) {
    int order = nonce.compareTo(other.nonce);
    return order != 0 ? order : homePath.compareTo(other.homePath);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof FileId id && nonce.equals(id.nonce) && homePath.equals(id.homePath));
  }

  @Override
  public int hashCode() {
    return 31 * homePath.hashCode() + nonce.hashCode();
  }

  private static String generateName(Dot nonce) {
    return HexFormat.of().toHexDigits(nonce.replicaId());
  }
}
