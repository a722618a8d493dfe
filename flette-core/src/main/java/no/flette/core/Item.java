package no.flette.core;

/** What a version puts at its path. */
public sealed interface Item {
  /** A regular file. */
  record File(Content content, long modifiedNanos, boolean isExecutable) implements Item {}

  /** A directory. Its children are separate paths. */
  record Directory() implements Item {}

  /** A symbolic link. The target is opaque and never followed. */
  record Symlink(String target) implements Item {}

  /** Returns the size of a regular file in bytes, and 0 for any other item. */
  default long getFileSize() {
    return this instanceof File file ? file.content().size() : 0;
  }
}
