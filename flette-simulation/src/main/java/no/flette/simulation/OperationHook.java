package no.flette.simulation;

import java.io.IOException;

/**
 * Runs before each storage operation of a node's process. It may fail the operation, crash the
 * node, or change a disk as another program would.
 */
@FunctionalInterface
public interface OperationHook {
  OperationHook NONE = (_, _, _) -> {};

  /** An operation on a file system or a key-value store. */
  enum Operation {
    STAT,
    LIST,
    OPEN,
    READ,
    WRITE,
    TRUNCATE,
    SET_ATTRIBUTES,
    SYNC,
    CREATE,
    RENAME,
    REPLACE,
    DELETE,
    WATCH,
    STORE_COMMIT,
    STORE_SYNC
  }

  /**
   * Intercepts one operation.
   *
   * @param resource the name of the disk or store
   * @param path the operand; the target of a replace, the source of a rename, empty for a store
   */
  void beforeOperation(Operation operation, String resource, String path) throws IOException;
}
