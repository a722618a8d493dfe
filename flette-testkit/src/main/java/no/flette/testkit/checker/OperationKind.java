package no.flette.testkit.checker;

/** What a user or an application does, with its weight in the workload. */
enum OperationKind {
  /** Writes a temporary file and swaps it with the document. */
  SAVE_BY_SWAP(22),
  /** Renames the document away, and then renames a temporary file to its name. */
  SAVE_BY_RENAMES(10),
  /** Truncates and rewrites the document. */
  SAVE_IN_PLACE(8),
  /** Holds a lock file for a moment, and saves before it is released. */
  SAVE_OPEN_DOCUMENT(3),
  /** Writes a new file without an fsync. No later operation touches it. */
  CREATE(5),
  DELETE(8),
  DELETE_CONFLICT_COPY(25),
  RENAME(5),
  RENAME_DIRECTORY(1),
  DELETE_DIRECTORY(3),
  RESOLVE(10),
  /** Changes only the modification time. */
  TOUCH(4),
  /** Creates a secret, after adding the device's rule to the ignore file if that lacks it. */
  CREATE_IGNORED(1);

  final int weight;

  OperationKind(int weight) {
    this.weight = weight;
  }

  /** Returns whether the operation writes new content at its path. */
  boolean isSave() {
    return compareTo(CREATE) <= 0;
  }

  boolean isRename() {
    return this == RENAME || this == RENAME_DIRECTORY;
  }
}
