package no.flette.core;

import org.jspecify.annotations.Nullable;

/** What a version puts at its path. */
public sealed interface Item {
  /** A regular file. */
  record File(Content content, long modifiedNanos, Permissions permissions) implements Item {
    public File {
      permissions = permissions.withoutPartialMark();
    }

    public File(Content content, long modifiedNanos, boolean isExecutable) {
      this(content, modifiedNanos, Permissions.of(isExecutable, false, false));
    }
  }

  /** A directory. Its children are separate paths. */
  record Directory(Permissions permissions) implements Item {
    public Directory() {
      this(Permissions.DEFAULT);
    }
  }

  /** A symbolic link. The target is opaque and never followed. */
  record Symlink(String target) implements Item {}

  /**
   * A change to a file that leaves its content versions live, so that concurrent edits and deletes
   * still replace them. No path shows an attribute: {@link FileState} applies it to the content.
   */
  sealed interface Attribute extends Item {}

  /**
   * A move from {@code sourcePath} to the version's written path.
   *
   * @param renameCount the number of moves of this file with depth 0, including this one
   * @param depth the number of levels between the file and the directory that it moved with; 0 if
   *     the file itself was renamed
   * @param shownDots the content versions that a user has moved; empty in a follow-up
   */
  record Location(String sourcePath, int renameCount, int depth, DotSet shownDots)
      implements Attribute {}

  /** A new modification time of the content version {@code versionDot}. */
  record ModifiedTime(Dot versionDot, long modifiedNanos) implements Attribute {}

  default Permissions permissions() {
    return Permissions.DEFAULT;
  }

  /** Returns whether both items are files, and equal in what a rename preserves. */
  default boolean hasContentAndTimeOf(@Nullable Item other) {
    return this instanceof File file
        && other instanceof File otherFile
        && file.modifiedNanos() == otherFile.modifiedNanos()
        && file.content().hash().equals(otherFile.content().hash());
  }

  /** Returns whether the permissions and, of two files, the modification times are equal. */
  default boolean hasAttributesOf(Item other) {
    return permissions().equals(other.permissions())
        && !(this instanceof File file
            && other instanceof File otherFile
            && file.modifiedNanos() != otherFile.modifiedNanos());
  }

  /** Returns the size of a regular file in bytes, and 0 for any other item. */
  default long getFileSize() {
    return this instanceof File file ? file.content().size() : 0;
  }
}
