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

  default Permissions permissions() {
    return Permissions.DEFAULT;
  }

  /** Returns this item with {@code newPermissions}. A symbolic link has none. */
  default Item withPermissions(Permissions newPermissions) {
    return switch (this) {
      case File file -> new File(file.content(), file.modifiedNanos(), newPermissions);
      case Directory _ -> new Directory(newPermissions);
      case Symlink _ -> this;
    };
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
