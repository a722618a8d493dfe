package no.flette.bench.system;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** A file synchronizer whose devices are local processes, numbered from 0. */
public interface SyncSystem extends Closeable {
  Path getRoot(int device, String folder);

  /** Returns the name of the directory that the system keeps for itself in each root. */
  String getPrivateDirectoryName();

  /** Returns the directory of a device's database. */
  Path getIndexDirectory(int device);

  /** Starts the servers and the first {@code deviceCount} devices, and waits for connections. */
  void startNodes(int deviceCount, Duration timeout) throws IOException;

  /** Starts a device's process without waiting for it. */
  void spawnDevice(int device) throws IOException;

  /** Sends SIGTERM and waits for the exit. */
  void stopDevice(int device) throws IOException;

  /** Cuts or restores a device's network traffic. */
  void setPaused(int device, boolean isPaused) throws IOException;

  /** Waits until a device, which may still be starting, reports that it has nothing to do. */
  void waitUntilSynced(int device, Duration timeout) throws IOException;

  /**
   * Points a peer to a save that is overdue, because its watcher may have missed it. Flette gets no
   * such help, so a save that it misses fails the run.
   */
  default void requestScan(String folder, String path) throws IOException {}

  /** Returns how many files a device knows of, or 0 while it is starting. */
  long countListedFiles(int device, String folder) throws IOException;

  /** Returns how many paths of a folder a device flags as conflicts. */
  long countConflicts(int device, String folder) throws IOException;

  long getDeviceProcessId(int device);

  /** Returns the process IDs of the running servers. */
  List<Long> listServerProcessIds();

  /** Returns the bytes that a writer sends for each byte of content, with one reader. */
  double getExpansionFactor();

  /** Fails if a process has exited without being asked to. */
  void checkNoCrash() throws IOException;
}
